-- What a database says of each of its users' objects, as (object, part, properties), in words that all releases share.
-- It shares nothing with definitions.sql, so that it notices what that misses. An expression counts by the users'
-- functions and operators that it has bound to. Indexes and keys are in keys.sql.
WITH relation AS MATERIALIZED (
  SELECT *, oid::regclass::text AS name FROM pg_class
  WHERE relkind IN ('r', 'p', 'v', 'm', 'S') AND relpersistence <> 't' AND NOT relnamespace = ANY ({ours})
), part(catalog, id, object, part, properties, acl) AS MATERIALIZED (
  SELECT 'pg_class'::regclass, oid, name, '',
    (relkind, relrowsecurity, relforcerowsecurity, relispartition,
      ARRAY(SELECT lower(each) FROM unnest(reloptions) each WHERE relkind = 'v' ORDER BY 1),
      ARRAY(SELECT inhparent::regclass FROM pg_inherits WHERE inhrelid = oid ORDER BY inhseqno))::text,
    coalesce(relacl, acldefault(CASE relkind WHEN 'S' THEN 's' ELSE 'r' END::"char", relowner))
  FROM relation
  UNION ALL
  SELECT NULL, NULL, name, format('column %I', attname),
    (format_type(atttypid, atttypmod), attcollation::regcollation, attnotnull AND relkind <> 'v', atthasdef, attgenerated,
      CASE WHEN NOT relispartition THEN attidentity END)::text, attacl
  FROM relation JOIN pg_attribute ON attrelid = oid WHERE attnum > 0 AND NOT attisdropped AND relkind <> 'S'
  UNION ALL
  SELECT d.tableoid, d.oid, name, format('the default of %I', attname), '', NULL
  FROM relation r JOIN pg_attrdef d ON adrelid = r.oid JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum)
  UNION ALL
  SELECT t.tableoid, t.oid, name, format('trigger %I', tgname), (tgtype, tgenabled, tgargs, tgdeferrable, tginitdeferred)::text, NULL
  FROM relation r JOIN pg_trigger t ON tgrelid = r.oid WHERE NOT tgisinternal AND tgname <> '_tm_sealed'
  UNION ALL
  SELECT p.tableoid, p.oid, name, format('policy %I', polname),
    (polcmd, polpermissive, polqual IS NULL, polwithcheck IS NULL, ARRAY(SELECT unnest(polroles)::regrole::text COLLATE "C" ORDER BY 1))::text, NULL
  FROM relation r JOIN pg_policy p ON polrelid = r.oid
  UNION ALL
  SELECT w.tableoid, w.oid, name, format('rule %I', rulename), (ev_type, ev_enabled, is_instead)::text, NULL
  FROM relation r JOIN pg_rewrite w ON ev_class = r.oid
  UNION ALL
  SELECT tableoid, oid, CASE contypid WHEN 0 THEN conrelid::regclass::text ELSE contypid::regtype::text END,
    format('constraint %I', conname), '', NULL
  FROM pg_constraint WHERE contype = 'c' AND NOT connamespace = ANY ({ours})
  UNION ALL
  SELECT NULL, NULL, name, 'the steps', (seqtypid::regtype, seqincrement, seqmin, seqmax)::text, NULL
  FROM relation JOIN pg_sequence ON seqrelid = oid
  UNION ALL
  SELECT tableoid, oid, format('%s.%I(%s)', pronamespace::regnamespace, proname, oidvectortypes(proargtypes)), '',
    (prokind, prosecdef, proisstrict, provolatile, prorettype::regtype, md5(convert_to(prosrc, 'UTF8')))::text,
    coalesce(proacl, acldefault('f', proowner))
  FROM pg_proc WHERE NOT pronamespace = ANY ({ours})
  UNION ALL
  SELECT tableoid, oid, oid::regtype::text, '',
    (typtype, typnotnull, typdefault IS NULL, ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = y.oid ORDER BY enumsortorder))::text,
    coalesce(typacl, acldefault('T', typowner))
  FROM pg_type y WHERE typtype IN ('e', 'd', 'r') AND NOT typnamespace = ANY ({ours})
  UNION ALL
  SELECT tableoid, oid, quote_ident(nspname), '', '', coalesce(nspacl, acldefault('n', nspowner))
  FROM pg_namespace WHERE NOT oid = ANY ({ours})
), brought_along AS (
  SELECT object FROM part JOIN pg_depend ON (classid, objid, objsubid) = (catalog, id, 0) WHERE part = '' AND deptype IN ('e', 'i')
)
SELECT * FROM (
  SELECT object, part, properties FROM part
  UNION ALL
  SELECT object, part, format('%s by %s to %s %s', privilege_type, grantor::regrole, grantee::regrole, is_grantable)
  FROM part, aclexplode(CASE WHEN cardinality(acl) > 0 THEN acl END) WHERE privilege_type <> 'MAINTAIN'
  UNION ALL
  SELECT object, part, 'uses ' || (pg_identify_object(refclassid, refobjid, 0)).identity
  FROM part JOIN pg_depend ON (classid, objid) = (catalog, id)
  WHERE part <> '' AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass)) facts
WHERE object NOT IN (TABLE brought_along)
