-- See enum-functions.sql.
SELECT tidemark_data.guard_enum_functions()
