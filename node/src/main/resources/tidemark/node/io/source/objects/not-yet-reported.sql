-- The tables among the relations $1 that have changed since this transaction last asked about them, so that a long
-- migration does not describe every table that it has locked at every command. The setting "reported" remembers their
-- versions, as a JSON object from OID to version. A rollback to a savepoint reverts the setting together with the
-- logical messages.
DECLARE
  reported jsonb := coalesce(nullif(current_setting('{name}.reported', true), ''), '{}');
  changed oid[];
  versions jsonb;
BEGIN
  SELECT array_agg(id) FILTER (WHERE version IS NULL OR version::text IS DISTINCT FROM reported ->> id::text),
    jsonb_object_agg(id, version)
  INTO changed, versions
  FROM unnest($1) id
  LEFT JOIN LATERAL (
    SELECT relkind IN ('r', 'p', 'f') AND relpersistence <> 't' AND relrewrite = 0 AS is_table,
      -- An old snapshot does not see all that the transaction has changed: it may have deleted a newer row.
      CASE
        WHEN relkind IN ('r', 'p', 'f') AND current_setting('transaction_isolation') = 'read committed'
          THEN {version} END AS version
    FROM pg_class c WHERE c.oid = id ORDER BY NOT {is_own_row} LIMIT 1) seen ON true
  WHERE coalesce(is_table, (pg_identify_object('pg_class'::regclass, id, 0)).type IN ('table', 'foreign table'))
    -- An old snapshot may still see a table that this transaction has dropped. In the latest catalog it has no name.
    AND id::regclass::text <> id::text;
  PERFORM set_config('{name}.reported', coalesce(versions, '{}')::text, true);
  RETURN changed;
END
