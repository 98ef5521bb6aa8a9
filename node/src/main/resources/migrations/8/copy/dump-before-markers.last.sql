-- Readers' functions now name this table, so a restore needs it before them; see restore.sql.
SELECT tidemark_data.dump_before_markers('tidemark_data.retiring')
