-- For the table "id", which this transaction has locked exclusively, and its former "entry" in a publication: a text
-- that changes with every write to the table, and that no user can compute. NULL if the server does not count writes.
CASE
  WHEN current_setting('track_counts')::bool THEN {name}.seal(
    concat_ws(
      ' ', 'unwritten', id, entry, pg_relation_filenode(id), pg_stat_get_xact_tuples_inserted(id),
      pg_stat_get_xact_tuples_updated(id), pg_stat_get_xact_tuples_deleted(id))) END
