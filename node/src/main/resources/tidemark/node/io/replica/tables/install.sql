-- The bookkeeping of a site of real tables. That the first table exists is the record of the site's layout.

-- Each replicated relation, by its OID on the source. "limits" are the ReadLimits in force for it, if there are any.
CREATE TABLE tidemark_data.real_table (
  id int4 PRIMARY KEY, relation regclass NOT NULL UNIQUE, limits jsonb, has_row_security bool NOT NULL DEFAULT false);

-- The same for the guard, with the source's grants.
CREATE VIEW tidemark.real_tables AS
SELECT t.*, (SELECT wanted -> 'grants' FROM tidemark_data.followed WHERE (object, kind) = (id, 'TABLE')) AS grants
FROM tidemark_data.real_table t;

-- The tables that have lost their name, and are dropped once nothing reads them or depends on them.
CREATE TABLE tidemark_data.retired_table (relation regclass PRIMARY KEY);

-- The partitions that only snapshots from before the transaction "since" still find in their parent.
CREATE TABLE tidemark_data.detaching (parent regclass PRIMARY KEY, partition regclass NOT NULL UNIQUE, since xid8 NOT NULL);

-- The transaction that writes a commit's rows also publishes it, together with its definitions.
DROP TRIGGER stop_at_ddl ON tidemark.consistent;
