-- For each lasting table, replicated or not, a number that changes whenever its outline may have. Capture waits for this
-- query before it passes on a commit, so it calls no function of ours and has no subquery for each row. The lowest ids
-- are those of QuickVersions.
SELECT id::int4, sum(hashtext(xmin::text || other_xmin::text)) AS version FROM ({quick_rows}) parts
GROUP BY id HAVING bool_or(counts)
UNION ALL SELECT 3, coalesce(pg_sequence_last_value(to_regclass('{name}_notes.unpublished_drop')), 0)
UNION ALL
-- A trigger is as installed if the transaction that made its function was the last to write it.
SELECT 2,
  CASE
    WHEN bool_and(evtenabled IN ('A', 'O'))
      THEN coalesce(sum(t.xmin::text::int8) FILTER (WHERE NOT t.xmin = made.xmin), 0)
    ELSE -1 END::int8
FROM pg_event_trigger t,
  LATERAL (SELECT xmin FROM pg_depend WHERE classid = 'pg_proc'::regclass AND objid = evtfoid LIMIT 1) made
WHERE evtname IN ('{name}_drop', '{name}_end') HAVING count(*) = 2
