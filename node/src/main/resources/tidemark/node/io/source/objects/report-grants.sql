-- After GRANT or REVOKE, which do not say what they were about and lock nothing: the JSON of a
-- SchemaChange.LimitsChanged for the tables with grants on columns whose privileges this transaction has written, or
-- null. The scan of pg_attribute is left out while the session's counters prove that it has written no row there.
(SELECT json_build_object('snapshot', {snapshot}, 'limits', json_object_agg(id::int4, limits))
 FROM (
     SELECT oid FROM pg_class
     WHERE CASE WHEN oid >= 16384 AND relkind IN ('r', 'p', 'f') AND {is_own_row}
       THEN (SELECT true FROM pg_attribute WHERE attrelid = pg_class.oid AND attacl IS NOT NULL LIMIT 1) END
     UNION
     SELECT attrelid FROM pg_attribute
     WHERE (SELECT pg_stat_get_xact_tuples_updated('pg_attribute'::regclass) > 0 OR NOT current_setting('track_counts')::bool)
       AND CASE WHEN attacl IS NOT NULL THEN attrelid >= 16384 AND {is_own_row} END) written(id),
   LATERAL (
     SELECT {read_limits} FROM pg_class c WHERE c.oid = id AND relkind IN ('r', 'p', 'f') AND relpersistence <> 't'
     ORDER BY NOT {is_own_row} LIMIT 1) latest(limits)
 HAVING count(*) > 0)
