-- One shard's part of the tables by which the gate observes what readers get, and readers find cut-offs. They use the
-- readers' own server.
CREATE FOREIGN TABLE tidemark_data.served_{shard} () INHERITS (tidemark_data.served) SERVER {server}
  OPTIONS (schema_name 'tidemark_data', table_name 'served', use_remote_estimate 'false');
CREATE FOREIGN TABLE tidemark_data.changed_{shard} () INHERITS (tidemark_data.changed) SERVER {server}
  OPTIONS (schema_name 'tidemark_data', table_name 'changed', use_remote_estimate 'false');
CREATE FOREIGN TABLE tidemark_data.locked_{shard} () INHERITS (tidemark_data.locked_on_shards) SERVER {server}
  OPTIONS (schema_name 'tidemark_data', table_name 'locked', use_remote_estimate 'false');
CREATE FOREIGN TABLE tidemark_data.kept_{shard} () INHERITS (tidemark_data.kept_on_shards) SERVER {server}
  OPTIONS (schema_name 'tidemark_data', table_name 'kept', use_remote_estimate 'false', async_capable 'false');
