-- For a role that is no longer a superuser: the statements by which it takes each of its views from tidemark_views.
-- It first gives up UPDATE on the view's storage, which a restore can have granted. See forbid_row_locks() in install.sql.
SELECT concat(
  (SELECT string_agg(DISTINCT format('REVOKE UPDATE ON %s FROM CURRENT_USER; ', storage.oid::regclass), '')
   FROM pg_rewrite r
     JOIN pg_depend d ON (d.classid, d.objid, d.refclassid) = (r.tableoid, r.oid, 'pg_class'::regclass)
     JOIN pg_attribute ON (attrelid, attnum) = (d.refobjid, d.refobjsubid) AND attname = '_tm_from'
     JOIN pg_class storage ON storage.oid = attrelid AND storage.relkind = 'r'
   WHERE ev_class = v.oid AND has_table_privilege(storage.oid, 'UPDATE')),
  format('SELECT tidemark_data.take_view_back(%s::oid)', v.oid))
FROM pg_class v
WHERE relkind = 'v' AND relowner IN (SELECT setrole FROM pg_db_role_setting WHERE 'tidemark.owns_views=on' = ANY (setconfig))
  AND NOT pg_has_role('pg_write_all_data', 'USAGE') AND EXISTS (
    SELECT FROM pg_proc
    WHERE (proname, pronamespace, proowner) = ('take_view_back', to_regnamespace('tidemark_data'), 10)
      AND has_function_privilege(oid, 'EXECUTE'))
