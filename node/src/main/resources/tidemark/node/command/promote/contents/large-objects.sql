-- Each large object with its place in the order, and the statements that give it its owner, privileges and comment.
SELECT row_number() OVER (ORDER BY m.oid), m.oid,
  concat(
    format('ALTER LARGE OBJECT %s OWNER TO %s;', m.oid, lomowner::regrole),
    CASE WHEN lomacl IS NOT NULL THEN format('REVOKE ALL ON LARGE OBJECT %s FROM %s;', m.oid, lomowner::regrole) END,
    (SELECT string_agg(
       format(
         'SET LOCAL ROLE %s; GRANT %s ON LARGE OBJECT %s TO %s%s; RESET ROLE;', grantor::regrole, privilege_type, m.oid,
         CASE grantee WHEN 0 THEN 'PUBLIC' ELSE grantee::regrole::text END,
         CASE WHEN is_grantable THEN ' WITH GRANT OPTION' END),
       '' ORDER BY ordinality)
     FROM aclexplode(lomacl) WITH ORDINALITY),
    (SELECT format('COMMENT ON LARGE OBJECT %s IS %L;', m.oid, description) FROM pg_description
     WHERE (objoid, classoid) = (m.oid, 'pg_largeobject'::regclass)))
FROM pg_largeobject_metadata m
