-- What a head reads. The head sends along a condition on the added columns (shard-guard.sql), with its LSN and epoch as
-- parameters of a DECLARE CURSOR, which are constants to the planner. So the planner decides that condition before
-- there is a plan or a row: either it is true, or _tm_refuse is cast to an integer, which raises.
-- For an UPDATE or DELETE of another table, a head also selects every column, and ctid if the table is split.
SELECT tidemark_data.discard('VIEW', '{shard}');
CREATE VIEW {shard} AS
SELECT {columns},
       tidemark_data.lowest_planning({since}) AS _tm_lowest,
       tidemark_data.highest_planning({relation}) AS _tm_highest,
       tidemark_data.fence_planning() AS _tm_fence,
       ROW({name}, {relation})::tidemark_data.refused AS _tm_refuse{ctid}
FROM {versions}{exempt};
SELECT tidemark.make_private('{shard}'), tidemark_data.dump_before_markers('{shard}');
SELECT tidemark_data.forbid_row_locks('{shard}');
