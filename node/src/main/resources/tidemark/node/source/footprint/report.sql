-- Announces a Revision.Ddl. The arguments are the command, the relations and the types that it may have
-- changed, the words that watch.sql noted, and the tokens. It also keeps the publication in step.
#variable_conflict use_column
DECLARE
  _examined oid[] := $2;
  _among oid[];
  _stale oid[] := '{}';
  _each oid;
  _notice json;
  _seen pg_snapshot := pg_current_snapshot();
BEGIN
  PERFORM set_config({name}.notes(), 'busy', true);
  -- Without a lock, a description could take back a concurrent change. Waiting for one could deadlock.
  FOR _each IN SELECT oid FROM pg_class WHERE oid = ANY (_examined) AND relkind IN ('r', 'p')
               AND oid NOT IN (SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND relation IS NOT NULL AND mode <> 'SIReadLock') LOOP
    BEGIN
      EXECUTE format('LOCK ONLY %s IN ACCESS SHARE MODE NOWAIT', _each::regclass);
    EXCEPTION WHEN lock_not_available THEN
      _stale := _stale || _each;
    END;
  END LOOP;
  _examined := ARRAY(SELECT unnest(_examined) EXCEPT SELECT unnest(_stale));
  _stale := ARRAY(SELECT oid FROM ({selected}) c WHERE oid = ANY (_stale) AND $1 <> 'CREATE INDEX');
  IF current_setting('transaction_isolation') <> 'read committed' THEN
    _stale := _stale || ARRAY({outdated});
    _examined := ARRAY(SELECT unnest(_examined) EXCEPT SELECT unnest(_stale));
  END IF;
  PERFORM {name}.admit(oid) FROM pg_class WHERE oid = ANY (_examined) AND relkind = 'r';

  -- What is refused closes itself if it is a table of ours, and otherwise the parents that would lack its rows.
  _stale := _stale || ARRAY(
    SELECT DISTINCT unnest(CASE WHEN oid IN (SELECT t.oid FROM ({tables}) t) THEN ARRAY[oid] ELSE {name}.ancestors(oid) END)
    FROM ({refusals}) refused WHERE oid = ANY (_examined));
  _examined := ARRAY(SELECT unnest(_examined) EXCEPT SELECT unnest(_stale));
  _among := _examined || ARRAY(SELECT unnest({name}.ancestors(oid)) FROM unnest(_examined) oid);

  SELECT json_build_object(
    'command', $1, 'examined', _examined::int4[], 'stale', _stale::int4[], 'tokens', $5,
    'tables', (
      SELECT coalesce(json_agg(json_build_object(
        'table', described,
        'ancestors', {name}.ancestors(oid)::int4[],
        'empty', pg_relation_size(oid) = 0 AND oid IN (
          SELECT relation FROM pg_locks WHERE pid = pg_backend_pid() AND mode = 'AccessExclusiveLock' AND relation IS NOT NULL),
        'rewrite', coalesce(substring($4 FROM ' (CAST|COMPUTED):' || oid || '\M'), 'NONE'),
        'fills', (SELECT coalesce(json_object_agg(attnum, array_to_string(attmissingval, '')), '{}')
                  FROM pg_attribute WHERE attrelid = oid AND atthasmissing AND NOT attisdropped))), '[]')
      FROM ({tables_examined}) d(described), LATERAL (SELECT (described ->> 'id')::int4::oid) id(oid)),
    'parents', (SELECT coalesce(json_agg(described), '[]') FROM ({parents_among}) d(described)),
    'types', (SELECT coalesce(json_agg(described), '[]') FROM ({types_among}) d(described)),
    'altered_types', (SELECT coalesce(json_agg(described), '[]') FROM ({types_altered}) d(described) WHERE (described ->> 'id')::int4::oid = ANY ($3)),
    'dropped_types', ARRAY(SELECT found[1]::oid::int4 FROM regexp_matches($4, ' type:(\d+)', 'g') found),
    'sight', json_build_object(
      'transaction', pg_current_xact_id()::text::int8, 'horizon', pg_snapshot_xmax(_seen)::text::int8,
      'open', ARRAY(SELECT pg_snapshot_xip(_seen)::text::int8),
      'homes', (SELECT coalesce(json_object_agg(oid::int4, relnamespace::int4), '{}') FROM pg_class WHERE oid = ANY (_among)),
      'schemas', (SELECT coalesce(json_object_agg(found[1]::oid::int4, (parse_ident(found[1]::oid::regnamespace::text))[1]), '{}')
                  FROM regexp_matches($4, ' schema:(\d+)', 'g') found),
      'dropped_schemas', ARRAY(SELECT found[1]::oid::int4 FROM regexp_matches($4, ' dropped-schema:(\d+)', 'g') found)))
  INTO _notice;
  PERFORM set_config({name}.notes(), '', true);
  RETURN {name}.announce('Ddl', _notice);
END
