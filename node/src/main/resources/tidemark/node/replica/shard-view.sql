-- What a head reads. The added columns do not depend on the row, so the condition on them that the
-- head sends along (shard-guard.sql) is tested once, before the scan, and even if no row matches.
CREATE VIEW {shard} AS
SELECT v.*, (SELECT collected FROM tidemark_data.shard) AS _tm_lowest, (SELECT lsn FROM tidemark.consistent) AS _tm_highest,
       (SELECT fence FROM tidemark_data.shard) AS _tm_fence, (SELECT tidemark_data.refuse()) AS _tm_refuse
FROM {versions} v;
