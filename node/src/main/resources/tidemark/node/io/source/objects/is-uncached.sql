-- Whether the backend had to search pg_class for the relation of a file. Afterwards it has the answer in its cache.
pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass)
  <> CASE WHEN coalesce(pg_filenode_relation({file})::oid, 0) >= 0
       THEN pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass) END
