-- The search path for a user's event trigger that Tidemark cannot keep from firing, and that runs with Tidemark's
-- rights. It was probably written for the default path, and gets as much of that as no other role can create in.
(SELECT concat_ws(
   ', ', 'pg_catalog', string_agg(quote_ident(nspname), ', ' ORDER BY nspname = 'public'), 'pg_temp')
 FROM pg_namespace n
 WHERE nspname IN (current_user, 'public')
   AND NOT EXISTS (
     SELECT
     FROM (
       SELECT nspowner UNION SELECT grantee FROM aclexplode(nspacl) WHERE privilege_type = 'CREATE'
       UNION SELECT proowner FROM pg_proc WHERE pronamespace = n.oid
       UNION SELECT oprowner FROM pg_operator WHERE oprnamespace = n.oid) creators(creator)
     WHERE CASE creator
       WHEN 0 THEN true -- PUBLIC
       WHEN 'pg_database_owner'::regrole THEN NOT pg_has_role(
         (SELECT datdba FROM pg_database WHERE datname = current_database()), current_user, 'MEMBER')
       ELSE NOT pg_has_role(creator, current_user, 'MEMBER') END))
