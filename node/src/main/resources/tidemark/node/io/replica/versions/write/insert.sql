-- Each list of columns ends in _tm_from, so that it is not empty for a table without columns.
INSERT INTO {current} ({columns}) SELECT {n_columns} FROM {rows} n
