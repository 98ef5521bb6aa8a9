-- The system catalogs whose objects have no part in the definitions, but for that of their owner-of.sql.
'{pg_class,pg_type,pg_proc,pg_namespace,pg_constraint,pg_attrdef,pg_trigger,pg_policy,pg_rewrite,pg_statistic_ext,pg_publication_rel}'::regclass[]::oid[]
