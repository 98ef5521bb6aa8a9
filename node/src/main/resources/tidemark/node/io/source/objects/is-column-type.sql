-- For a row of pg_class: whether it is a composite type, or some column or type is built on its row type.
(relkind = 'c' OR (SELECT true FROM pg_depend WHERE refclassid = 'pg_type'::regclass AND deptype = 'n'
  AND refobjid = ANY (ARRAY[reltype, (SELECT typarray FROM pg_type WHERE oid = reltype LIMIT 1)])
  AND classid IN ('pg_class'::regclass, 'pg_type'::regclass) LIMIT 1))
