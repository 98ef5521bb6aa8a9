-- See SourceUpgrade. Only an administrator can name an event trigger, so a schema that has those of its name is no
-- impostor's.
DECLARE
  stored int;
BEGIN
  IF ({format}) IS NULL THEN
    RETURN;
  END IF;
  PERFORM set_config('lock_timeout', '1s', true);
  -- These keep the schema from being dropped, and another upgrade out.
  PERFORM pg_get_object_address('domain constraint', '{{name}.anchor}', '{"anchor"}');
  IF to_regclass('{name}.note_lock') IS NOT NULL THEN
    LOCK {name}.note_lock IN SHARE UPDATE EXCLUSIVE MODE;
  END IF;
  stored := ({format});
  IF stored < {written} THEN
    PERFORM set_config('tidemark.upgrading_from', stored::text, true),
      set_config('tidemark.delegates', ARRAY(
        SELECT DISTINCT grantee FROM pg_namespace, aclexplode(nspacl)
        WHERE nspname = '{name}' AND grantee NOT IN (0, nspowner))::text, true);
    {silence_triggers}
    PERFORM {name}.run_own_ddl({changes}, true);
  END IF;
END
