-- Any role with CREATE on the database can take the names that an installation is going to have. Its objects may hold
-- data, so they are renamed and not dropped.
DO $names$
DECLARE
  kind pg_catalog.text;
  taken pg_catalog.name;
BEGIN
  FOR kind, taken IN
  SELECT found.kind, found.name
  FROM (
    SELECT 'SCHEMA', nspname, nspowner FROM pg_catalog.pg_namespace WHERE nspname IN ('{name}', '{name}_notes')
    UNION ALL SELECT 'PUBLICATION', pubname, pubowner FROM pg_catalog.pg_publication
    WHERE pubname = ANY ({publication_names})) found(kind, name, owner)
  WHERE NOT pg_catalog.pg_has_role(owner, current_user, 'MEMBER')
    AND owner NOT IN (SELECT evtowner FROM pg_catalog.pg_event_trigger)
  LOOP
    EXECUTE pg_catalog.format(
      'ALTER %s %I RENAME TO %I', kind, taken,
      pg_catalog.concat('not_', taken, '_', pg_catalog.left(pg_catalog.gen_random_uuid()::pg_catalog.text, 8)));
  END LOOP;
END $names$;
