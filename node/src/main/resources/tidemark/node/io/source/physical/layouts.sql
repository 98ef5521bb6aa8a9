-- Reads the catalogs in one snapshot, and holds no lock on a user's table. The results are held in cursors that outlive
-- the transaction, so its locks on the catalogs are released without waiting for the client, even one that is paused or
-- cut off.
BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
-- Far below deadlock_timeout, so that a user's statement is never the one that is canceled.
SET LOCAL lock_timeout = '100ms';
-- The files of these two catalogs are named outside any snapshot. They must not be rewritten once ours is taken.
LOCK pg_class, pg_attribute IN ACCESS SHARE MODE;

DECLARE layout_server CURSOR WITH HOLD FOR
SELECT current_setting('server_version_num')::int AS version, (pg_control_system()).system_identifier,
       oid AS database, dattablespace, (pg_control_init()).bytes_per_wal_segment,
       pg_snapshot_xmax(pg_current_snapshot())::text::int8 AS xmax,
       ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::int8) AS in_progress,
       pg_current_wal_insert_lsn() AS read_at,
       -- Whether the publications send every change of the tables that they list, and nothing else.
       (SELECT count(*) = cardinality({publications}) AND count(DISTINCT to_jsonb(p) -> 'pubgencols') <= 1
        FROM pg_publication p
        WHERE pubname = ANY ({publications}) AND pubinsert AND pubupdate AND pubdelete AND pubtruncate
          AND NOT puballtables AND NOT pubviaroot
          AND NOT EXISTS (SELECT FROM pg_publication_namespace WHERE pnpubid = p.oid)
          AND NOT EXISTS (SELECT FROM pg_publication_rel JOIN pg_class c ON c.oid = prrelid
                          WHERE prpubid = p.oid AND relkind = 'p')) AS plain_publications,
       EXISTS (SELECT FROM pg_publication p
               WHERE pubname = ANY ({publications}) AND to_jsonb(p) ->> 'pubgencols' = 's') AS publishes_generated
FROM pg_database WHERE datname = current_database();

DECLARE layout_catalogs CURSOR WITH HOLD FOR SELECT oid, relname, reltablespace,
coalesce(nullif(relfilenode, 0), pg_relation_filenode(oid)) AS relfilenode,
relname IN ('pg_class', 'pg_attribute', 'pg_index') AS per_relation
FROM pg_class
WHERE oid = ANY (
  '{pg_class, pg_attribute, pg_index, pg_enum, pg_publication, pg_publication_rel, '
  'pg_publication_namespace}'::regclass[]);

DECLARE layout_tables CURSOR WITH HOLD FOR
SELECT c.oid, nspname, c.relname, c.reltablespace, c.relfilenode, c.relreplident,
       toast.oid AS toast_oid, toast.reltablespace AS toast_tablespace, toast.relfilenode AS toast_filenode,
       CASE WHEN amname <> 'heap' THEN 'the access method ' || amname || ' is not supported'
            WHEN filtered THEN 'row filters and column lists are not supported' END AS obstacle
FROM (SELECT prrelid, bool_or(prqual IS NOT NULL OR prattrs IS NOT NULL) AS filtered
      FROM pg_publication_rel JOIN pg_publication p ON p.oid = prpubid
      WHERE pubname = ANY ({publications}) GROUP BY prrelid) published
JOIN pg_class c ON c.oid = prrelid
JOIN pg_namespace n ON n.oid = c.relnamespace
JOIN pg_am am ON am.oid = c.relam
LEFT JOIN pg_class toast ON toast.oid = c.reltoastrelid
ORDER BY c.oid;

DECLARE layout_types CURSOR WITH HOLD FOR {used_types} SELECT t.oid, typname, typtype, typlen, typalign, typdelim,
typrelid,
CASE lanname WHEN 'internal' THEN prosrc WHEN 'c' THEN probin || ':' || prosrc ELSE '' END AS output_function,
coalesce(
  nullif(typbasetype, 0), (SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)),
  typelem) AS inner_type,
ARRAY(SELECT e.oid::int8 FROM pg_enum e WHERE enumtypid = t.oid ORDER BY e.oid) AS label_oids,
ARRAY(SELECT enumlabel::text FROM pg_enum e WHERE enumtypid = t.oid ORDER BY e.oid) AS labels
FROM pg_type t JOIN pg_proc f ON f.oid = typoutput JOIN pg_language l ON l.oid = prolang
WHERE t.oid IN (TABLE used_types);

DECLARE layout_attributes CURSOR WITH HOLD FOR {used_types} SELECT attrelid, attname, atttypid, atttypmod, attlen,
attalign, attisdropped, attgenerated,
CASE WHEN atthasmissing AND NOT attisdropped THEN array_to_string(attmissingval, '') END AS missing_value,
relreplident = 'f' OR coalesce(attnum = ANY (key.columns), false) AS is_key
FROM pg_class c
LEFT JOIN LATERAL (
  SELECT (indkey::int2[])[0:indnkeyatts - 1] AS columns FROM pg_index
  WHERE indrelid = c.oid AND indisvalid AND indimmediate
    AND CASE relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END LIMIT 1) key ON true
JOIN pg_attribute ON attrelid = c.oid AND attnum > 0
WHERE c.oid IN (TABLE published UNION SELECT typrelid FROM pg_type WHERE oid IN (TABLE used_types))
ORDER BY attrelid, attnum;

COMMIT
