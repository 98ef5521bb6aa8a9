-- The tables among the relations $1 that have changed since this transaction last asked about them, so that a long
-- migration does not describe every table that it has locked at every command. The setting "reported" remembers them,
-- as a list of "oid=digest". No user can compute the digest of a version, and whatever else the setting holds matches
-- nothing. A rollback to a savepoint reverts the setting together with the logical messages.
DECLARE
  reported text[] := string_to_array(coalesce(current_setting('{name}.reported', true), ''), ',');
  key text := {name}.seal('reported');
  changed oid[];
  entries text;
BEGIN
  SELECT array_agg(id) FILTER (WHERE entry IS NULL OR entry NOT IN (SELECT unnest(reported))), string_agg(entry, ',')
  INTO changed, entries
  FROM unnest($1) id
  LEFT JOIN LATERAL (
    SELECT relkind IN ('r', 'p', 'f') AND relpersistence <> 't' AND relrewrite = 0 AS is_table,
      -- An old snapshot does not see all that the transaction has changed: it may have deleted a newer row.
      CASE
        WHEN relkind IN ('r', 'p', 'f') AND current_setting('transaction_isolation') = 'read committed'
          THEN concat(
            {version},
            -- A key that is added and dropped leaves the version as it was, and a user can put an old entry back.
            CASE
              WHEN (SELECT true FROM pg_index WHERE indrelid = id AND indisprimary LIMIT 1) IS NULL
                THEN pg_stat_get_xact_tuples_deleted('pg_index'::regclass) END) END AS version
    FROM pg_class c WHERE c.oid = id ORDER BY NOT {is_own_row} LIMIT 1) seen ON true,
    LATERAL (
      SELECT id || '=' || left(encode(sha256(convert_to(key || ' ' || id || ' ' || version, 'UTF8')), 'hex'), 32)
      OFFSET 0) sealed(entry)
  WHERE coalesce(is_table, (pg_identify_object('pg_class'::regclass, id, 0)).type IN ('table', 'foreign table'))
    -- An old snapshot may still see a table that this transaction has dropped. In the latest catalog it has no name.
    AND id::regclass::text <> id::text;
  PERFORM set_config('{name}.reported', coalesce(entries, ''), true);
  RETURN changed;
END
