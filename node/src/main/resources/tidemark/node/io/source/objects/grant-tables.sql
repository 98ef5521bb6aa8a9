-- Grants what the initial sync needs, and what reading the sequences for a promotion needs.
DECLARE
  each_table record;
BEGIN
  FOR each_table IN {tables} LOOP
    EXECUTE format('GRANT USAGE ON SCHEMA %1$I TO %3$I; GRANT SELECT ON %1$I.%2$I TO %3$I',
      each_table.nspname, each_table.relname, {role});
    EXECUTE format('GRANT SELECT ON ALL SEQUENCES IN SCHEMA %I TO %I', each_table.nspname, {role});
  END LOOP;
END
