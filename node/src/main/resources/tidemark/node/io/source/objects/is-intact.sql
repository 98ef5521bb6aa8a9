SELECT (
    SELECT count(*) = 3 FROM pg_event_trigger JOIN pg_proc f ON f.oid = evtfoid
    WHERE pronamespace = to_regnamespace('{name}'))
  AND (SELECT count(*) = {publications} FROM pg_publication WHERE {is_sound_publication})
