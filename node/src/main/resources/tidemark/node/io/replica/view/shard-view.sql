-- What a head reads. The head sends along a condition on the added columns (shard-guard.sql), with its LSN and epoch as
-- parameters of a DECLARE CURSOR, which are constants to the planner. So the planner decides that condition before
-- there is a plan or a row: either it is true, or _tm_refuse is evaluated and raises.
SELECT tidemark_data.discard('VIEW', '{shard}');
CREATE VIEW {shard} AS
SELECT {columns},
       tidemark_data.lowest_planning({since}) AS _tm_lowest,
       tidemark_data.highest_planning({relation}) AS _tm_highest,
       tidemark_data.fence_planning() AS _tm_fence,
       tidemark_data.refuse_planning({name}, {relation}) AS _tm_refuse
FROM {versions};
SELECT tidemark.make_private('{shard}');
SELECT tidemark_data.forbid_row_locks('{shard}');
