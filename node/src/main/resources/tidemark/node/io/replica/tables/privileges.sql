-- Ends the installation of a site of real tables.
INSERT INTO tidemark_data.guarded_table (relation) VALUES (0);
SELECT tidemark.make_private(VARIADIC '{tidemark_data.real_table, tidemark.real_tables, tidemark_data.retired_table,
  tidemark_data.detaching, tidemark_data.guarded_table, tidemark_data.source_part, tidemark_data.upkeep, tidemark_data.users_index,
  tidemark_data.sequence_value, tidemark_data.column_numbers, tidemark_data.renewal, tidemark_data.no_rows, tidemark_data.missing_key,
  tidemark_data.begun_index}'::regclass[]);
-- These hold rows that may be under row security, or never commit. A member of pg_read_all_data needs no grant.
ALTER TABLE tidemark_data.stage ENABLE ROW LEVEL SECURITY;
ALTER TABLE tidemark_data.fragment ENABLE ROW LEVEL SECURITY;
GRANT SELECT ON tidemark.real_tables TO PUBLIC;
GRANT EXECUTE ON FUNCTION tidemark.admit, tidemark.admit_search, tidemark.admit_reader, tidemark.require_same_policies, tidemark.refuse_reader,
  tidemark.refuse_the_past TO PUBLIC;
