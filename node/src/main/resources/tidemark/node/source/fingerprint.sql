-- A digest of all that decides which rows exist and what their values mean. Indexes, defaults,
-- constraints and grants are not in it: they can change without making the replica's rows wrong.
SELECT md5(concat(
  (SELECT string_agg(concat_ws('|', t.oid, t.nspname, t.relname, t.indkey, t.indnkeyatts,
     (SELECT string_agg(concat_ws(':', attnum, attname, atttypid, atttypmod, attcollation, attgenerated), ',' ORDER BY attnum)
      FROM pg_attribute WHERE attrelid = t.oid AND attnum > 0 AND NOT attisdropped)), ';' ORDER BY t.oid)
   FROM ({tables}) t),
  (SELECT string_agg(parent::text, ';') FROM ({parents}) parents(parent)),
  (SELECT string_agg(pg_get_expr(adbin, adrelid), ';' ORDER BY adrelid, adnum)
   FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
   WHERE attgenerated <> '' AND adrelid IN (SELECT t.oid FROM ({tables}) t)),
  (SELECT string_agg(statement, ';' ORDER BY statement COLLATE "C") FROM ({types}) types(statement)),
  (SELECT concat(pubinsert, pubupdate, pubdelete, pubtruncate,
     (SELECT string_agg(concat_ws('|', prrelid, prqual, prattrs), ';' ORDER BY prrelid) FROM pg_publication_rel WHERE prpubid = p.oid))
   FROM pg_publication p WHERE pubname = '{name}')))
