-- The bookkeeping of a site of real tables. That the first table exists is the record of the site's layout.

-- Each replicated relation, by its OID on the source. "row_security" is its ReadLimit, if it has that there.
CREATE TABLE tidemark_data.real_table (id int4 PRIMARY KEY, relation regclass NOT NULL UNIQUE, row_security jsonb);
CREATE VIEW tidemark.real_tables AS TABLE tidemark_data.real_table;

-- The tables that have lost their name, and are dropped once nothing reads them or depends on them.
CREATE TABLE tidemark_data.retired_table (relation regclass PRIMARY KEY);

-- The partitions that only snapshots from before the transaction "since" still find in their parent.
CREATE TABLE tidemark_data.detaching (parent regclass PRIMARY KEY, partition regclass NOT NULL UNIQUE, since xid8 NOT NULL);

-- The transaction that writes a commit's rows also publishes it, together with its definitions.
DROP TRIGGER stop_at_ddl ON tidemark.consistent;
