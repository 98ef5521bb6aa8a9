-- The versions of QuickVersions that stand for no relation: the event triggers, and the last drop of an unpublished table.
SELECT 3 AS id, coalesce(pg_sequence_last_value(to_regclass('{name}_notes.unpublished_drop')), 0) AS version
UNION ALL
-- A trigger is as installed if the transaction that made the anchor was the last to write it. An upgrade
-- replaces the functions, and leaves both alone.
SELECT 2,
  CASE
    WHEN bool_and(evtenabled IN ('A', 'O'))
      THEN coalesce(sum(t.xmin::text::int8) FILTER (WHERE (t.xmin = made.xmin) IS NOT TRUE), 0)
    ELSE -1 END::int8
FROM pg_event_trigger t
LEFT JOIN (
  SELECT xmin FROM pg_constraint WHERE conname = 'anchor' AND connamespace = to_regnamespace('{name}') LIMIT 1) made ON true
WHERE evtname IN ('{name}_drop', '{name}_end') HAVING count(*) = 2
