-- The storage of one table. A row version is current from _tm_from up to but not including _tm_to. The parent stays
-- empty; analyzing it gives the planner statistics that a UNION ALL would not have. Its check contradicts every view,
-- so that no plan scans it. The two bounds are the first columns, so that a scan can test them without deforming the
-- other columns.
CREATE TABLE {versions} (_tm_from int8 NOT NULL DEFAULT 0, _tm_to int8 NOT NULL DEFAULT 9223372036854775807,
  {storage});
-- Row locks through a view need this privilege. See forbid_row_locks() in install.sql.
REVOKE UPDATE ON {versions} FROM CURRENT_USER;
CREATE TABLE {current} () INHERITS ({versions}) WITH (fillfactor = 85, vacuum_truncate = off);
CREATE TABLE {undo} () INHERITS ({versions}) WITH (vacuum_truncate = off);
SELECT tidemark.make_private('{versions}', '{current}', '{undo}');
SELECT tidemark_data.refuse_restores('{current}', '{undo}');
SELECT tidemark_data.copy_users_indexes('{current}', '{id}'), tidemark_data.copy_users_indexes('{undo}', '{id}');
