-- The version of each relation that is replicated or published. Under the id 0 comes one version for the names of all
-- schemas, and for the types and collations whose OIDs are the parameter.
SELECT c.oid::int4,
  hashtextextended({version}, 0) # hashtext(
    concat(
      kind,
      ARRAY(
        -- The functions of its generated columns.
        SELECT concat(
          (SELECT xmin FROM pg_proc WHERE oid = refobjid),
          (
            -- What a body in a string means can change with no change to the function.
            SELECT ({own_functions}) FROM pg_attribute, LATERAL (SELECT adbin::text) parsed(tree)
            WHERE (attrelid, attnum, attgenerated) = (adrelid, adnum, 's')
              AND current_setting('server_version_num')::int < 180000))
        FROM pg_attrdef JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = pg_attrdef.oid
        WHERE adrelid = c.oid AND refclassid = 'pg_proc'::regclass ORDER BY refobjid)))
FROM pg_class c, LATERAL (SELECT {kind} OFFSET 0) judged(kind)
WHERE c.relkind IN ('r', 'p', 'f') AND (kind <> 'NOT_REPLICATED' OR {published_as} <> 0)
UNION ALL
SELECT 0,
  hashtextextended(
    concat(
      ARRAY(SELECT concat(oid, nspname) FROM pg_namespace WHERE NOT nspname ^@ 'pg_' ORDER BY oid),
      ARRAY(
        SELECT concat(
          id,
          (SELECT concat(xmin, ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = typrelid ORDER BY attnum))
           FROM pg_type WHERE oid = id),
          ARRAY(SELECT xmin FROM pg_enum WHERE enumtypid = id ORDER BY enumsortorder),
          (SELECT xmin FROM pg_collation WHERE oid = id))
        FROM unnest(?::int4[]::oid[]) id)),
    0)
