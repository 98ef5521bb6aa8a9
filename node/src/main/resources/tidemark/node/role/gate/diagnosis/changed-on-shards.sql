-- On a head: the relations that a shard has changed above the consistent LSN, if the head reads them from that shard.
WITH ahead AS MATERIALIZED (
  SELECT relation, lsn, ftserver FROM tidemark_data.changed JOIN pg_foreign_table ON ftrelid = changed.tableoid
  WHERE lsn > (SELECT tidemark.lsn()))
SELECT relation, max(lsn) FROM ahead
WHERE (ftserver, relation::oid::text) IN (
  SELECT ftserver, split_part(option_value, '_', 3) FROM pg_foreign_table, pg_options_to_table(ftoptions)
  WHERE option_name = 'table_name')
GROUP BY relation
