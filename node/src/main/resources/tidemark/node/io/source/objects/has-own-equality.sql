-- Of a row of pg_index: whether it overrides a key column's nondeterministic collation, or has an operator class with
-- another equality than the default one.
(SELECT true FROM generate_series(0, indnkeyatts - 1) i,
   LATERAL (SELECT atttypid, attcollation FROM pg_attribute WHERE attrelid = indrelid AND attnum = indkey[i] LIMIT 1) a
 WHERE indcollation[i] <> attcollation
     AND NOT (SELECT collisdeterministic FROM pg_collation WHERE oid = attcollation LIMIT 1)
   OR CASE
     WHEN atttypid >= 16384 OR indclass[i] >= 16384 THEN (
       WITH RECURSIVE below(oid) AS (
         SELECT atttypid
         UNION SELECT (SELECT typbasetype FROM pg_type y WHERE y.oid = below.oid LIMIT 1) FROM below WHERE oid >= 16384
       )
       SELECT count(DISTINCT amopopr) > 1
       FROM pg_opclass own
       JOIN pg_opclass other ON other.opcmethod = own.opcmethod
         AND (other.oid = own.oid
              OR other.opcdefault AND (other.opcintype = own.opcintype OR other.opcintype IN (TABLE below)))
       JOIN pg_amop ON (amopfamily, amoplefttype, amoprighttype, amopstrategy)
         = (other.opcfamily, other.opcintype, other.opcintype, 3)
       WHERE own.oid = indclass[i]) END
 LIMIT 1) IS NOT NULL
