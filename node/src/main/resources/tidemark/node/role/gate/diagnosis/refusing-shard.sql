-- On a head: why a shard would refuse a reader now, by the conditions of shard-guard.sql. No row if none would.
SELECT 'shard ' || substring(served.tableoid::regclass::text FROM '\d+$') || CASE
    WHEN fence IS DISTINCT FROM epoch THEN ' does not accept this head'
    WHEN lsn < lowest THEN ' no longer has the rows of the consistent LSN'
    ELSE ' is behind the consistent LSN' END
FROM tidemark_data.served, tidemark.consistent
WHERE (lsn BETWEEN lowest AND highest AND fence = epoch) IS NOT TRUE
ORDER BY served.tableoid
