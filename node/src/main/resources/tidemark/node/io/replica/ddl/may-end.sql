(current_setting('is_superuser')::bool
 OR NOT r.rolsuper AND (pg_has_role(r.oid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))
 OR blocker.usesysid IS NULL AND pg_has_role(to_regrole('pg_signal_autovacuum_worker'), 'USAGE'))
