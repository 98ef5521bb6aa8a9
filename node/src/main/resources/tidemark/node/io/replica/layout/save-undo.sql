-- Ends a statement of apply.sql: puts the replaced versions, "gone", into the undo table, and counts them.
INSERT INTO {undo} ({undo_columns}, _tm_to) SELECT * FROM gone;
GET DIAGNOSTICS _tm_done = ROW_COUNT;
