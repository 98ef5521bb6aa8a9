-- Of a row of pg_attribute: the JSON of a Table.Column. Values that name the source's own objects or
-- roles would be refused by the replica, which has none of them, so it holds them as text.
jsonb_build_object('number', attnum, 'name', attname, 'type_oid', atttypid::int4, 'type_modifier', atttypmod,
  'type', regexp_replace(format_type(atttypid, atttypmod),
      '^(aclitem|pg_node_tree|reg(class|collation|namespace|oper|operator|proc|procedure|role|type))(?=$|\[)', 'text')
    || coalesce(' COLLATE ' || nullif(attcollation, (SELECT typcollation FROM pg_type WHERE oid = atttypid))::regcollation, ''))
