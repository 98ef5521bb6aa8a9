-- For each owner, ranges of OIDs in which all tables, views, routines or schemas are its own; see former-owners.sql. They
-- cover what may have changed hands last, and what each has held longest. "xid" is the transaction that last altered those,
-- and "size" their number.
-- A new table or view changes nothing here: its row type was written by the same command as the type's dependency on it.
WITH object AS (
  SELECT kind, id::int4, owner, next - ((next - version::text::int8) & 4294967295) AS xid, is_watched, is_altered
  FROM (
      -- No look notices what becomes of a materialized view, or of a routine that runs as its caller. They only end a range.
      SELECT kind, c.oid, relowner, relnamespace, y.xmin, relkind <> 'm', (y.xmin = d.xmin AND y.cmin = d.cmin) IS NOT TRUE
      FROM pg_class c JOIN pg_type y ON y.oid = reltype
        JOIN (VALUES ('TABLE', '{r,p,f,m}'::"char"[]), ('VIEW', '{v,m}')) kinds(kind, relkinds) ON relkind = ANY (relkinds)
        LEFT JOIN pg_depend d ON (classid, objid, refobjid, deptype) = ('pg_type'::regclass, y.oid, c.oid, 'i')
      WHERE c.oid >= 16384
      UNION ALL
      SELECT 'ROUTINE', oid, proowner, pronamespace, xmin, prosecdef, true FROM pg_proc WHERE oid >= 16384
      UNION ALL
      SELECT 'SCHEMA', oid, nspowner, oid, xmin, true, true FROM pg_namespace) own(kind, id, owner, space, version, is_watched, is_altered),
    (SELECT pg_snapshot_xmax(pg_current_snapshot())::text::int8) horizon(next)
  WHERE space IN (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|tidemark_[0-9a-f]+_[0-9]+)'))
SELECT owner,
  jsonb_agg(jsonb_build_object('kind', kind, 'first', first, 'last', last, 'size', size, 'xid', xid) ORDER BY kind, first, last) AS owns
FROM (
    (SELECT owner, kind, min(id), max(id), max(place) - min(place) + 1, xid
     FROM (
       SELECT *, place - row_number() OVER (PARTITION BY kind, owner ORDER BY id) AS run
       FROM (SELECT *, row_number() OVER (PARTITION BY kind ORDER BY id) AS place FROM object) placed) numbered
     WHERE is_watched AND is_altered GROUP BY kind, owner, run, xid ORDER BY xid DESC, 3 LIMIT 500)
    UNION
    (SELECT DISTINCT ON (owner) owner, kind, id, id, 1, xid FROM object WHERE is_watched ORDER BY owner, xid, kind, id)
  ) range(owner, kind, first, last, size, xid)
GROUP BY owner
