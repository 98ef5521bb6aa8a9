CREATE SCHEMA tidemark;
CREATE SCHEMA tidemark_data;

-- Only their OIDs are used. "pg_restore --clean" cannot drop a table or a schema that something newer than the dump
-- depends on, and goes on. Nothing depends on these, and a restore makes collations before any table. So they are new
-- after every restore, and a table that is older than one of them has been left behind.
CREATE COLLATION tidemark._tm_incarnation FROM "C";
CREATE COLLATION tidemark_data._tm_incarnation FROM "C";
