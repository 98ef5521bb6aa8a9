-- For each lasting table, replicated or not, a number that changes whenever its outline may have. Commits wait for this
-- query, so it calls no function of ours and has no subquery for each row. The lowest ids are those of QuickVersions.
SELECT id::int4, sum(hashtext(xmin::text || other_xmin::text)) AS version FROM ({quick_rows}) parts
WHERE {is_wanted} GROUP BY id HAVING bool_or(counts)
