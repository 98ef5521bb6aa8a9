-- Versions that were both written and replaced within the batch go straight to undo.
INSERT INTO {undo} ({columns}, _tm_to) SELECT {passing_values}, n._tm_to FROM {rows} n
