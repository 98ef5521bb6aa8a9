-- What a head reads. The added columns do not depend on the row, so the condition on them that the
-- head sends along (shard-guard.sql) is tested once, before the scan, and even if no row matches.
DROP VIEW IF EXISTS {shard};
CREATE VIEW {shard} AS
SELECT {columns},
       (SELECT greatest(collected, {since}) FROM tidemark_data.shard) AS _tm_lowest,
       (SELECT least(tidemark.lsn(), min(lsn) - 1) FROM tidemark.quarantined WHERE relation = {relation}
        HAVING tidemark.lsn() IS NOT NULL) AS _tm_highest,
       (SELECT fence FROM tidemark_data.trusted_fence) AS _tm_fence,
       (SELECT tidemark_data.refuse({name}, {relation})) AS _tm_refuse
FROM {versions};
SELECT tidemark_data.forbid_row_locks('{shard}');
