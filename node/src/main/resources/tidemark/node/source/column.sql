-- Of a row of pg_attribute: the JSON of a Table.Column.
jsonb_build_object('number', attnum, 'name', attname, 'type_oid', atttypid::int4, 'type_modifier', atttypmod,
  'type', format_type(atttypid, atttypmod) || coalesce(
    ' COLLATE ' || nullif(attcollation, (SELECT typcollation FROM pg_type WHERE oid = atttypid))::regcollation, ''))
