SELECT (
    SELECT count(*) = 3 FROM pg_event_trigger
    WHERE evtevent <> 'table_rewrite' AND evtname <> '{name}_caller'
      AND (SELECT pronamespace FROM pg_proc WHERE oid = evtfoid) = to_regnamespace('{name}'))
  AND (SELECT count(*) = {publications} FROM pg_publication WHERE {is_sound_publication})
