-- The statements that take UPDATE on the storage away from the owners of Tidemark's views, if they have it. See
-- forbid_row_locks() in install.sql.
SELECT DISTINCT
  CASE WHEN rolsuper AND NOT current_setting('is_superuser')::bool THEN format('SELECT tidemark_data.refuse_given_view(%s)', v.oid)
    WHEN rolsuper
    THEN format(
      'SELECT tidemark_data.make_views_role(); SELECT tidemark_data.on_view(%s, %L, %L)', v.oid, name,
      format('ALTER VIEW %s OWNER TO tidemark_views', name))
    ELSE format('REVOKE UPDATE ON %s FROM %I', storage.oid::regclass, rolname) END
FROM pg_class storage
  JOIN pg_depend d ON (d.refclassid, d.refobjid, d.classid) = ('pg_class'::regclass, storage.oid, 'pg_rewrite'::regclass)
  JOIN pg_attribute ON (attrelid, attnum) = (storage.oid, d.refobjsubid) AND attname = '_tm_from'
  JOIN pg_rewrite r ON r.oid = d.objid
  JOIN pg_class v ON v.oid = ev_class AND v.relkind = 'v'
  JOIN pg_roles owner ON owner.oid = v.relowner
  JOIN pg_namespace n ON n.oid = v.relnamespace,
  format('%I.%I', nspname, v.relname) name
WHERE storage.relkind = 'r' AND storage.relnamespace::regnamespace::text ~ '^tidemark_(data$|retired_)'
  AND to_regclass('tidemark.promotion') IS NULL
  AND CASE WHEN rolsuper OR v.relowner = storage.relowner AND has_table_privilege(v.relowner, storage.oid, 'UPDATE')
    THEN v.relnamespace = 'tidemark_data'::regnamespace OR tidemark.is_replicated_view(v.oid) END
