-- Revokes what the stand-ins of source-roles.sql still hold in this database. No other server has those roles, so such a
-- grant would be in the way of the next switchover. One that still owns something keeps the rights that this needs.
DO $$ BEGIN
  PERFORM tidemark.run(command)
  FROM (
    SELECT DISTINCT format('REVOKE ALL ON %s %s FROM %I', kind, (pg_identify_object(classid, objid, 0)).identity, rolname)
    FROM pg_shdepend held
      JOIN pg_database d ON d.oid = dbid
      JOIN pg_roles r ON r.oid = refobjid
      JOIN (VALUES ('pg_namespace'::regclass, 'SCHEMA'), ('pg_class', 'TABLE'), ('pg_proc', 'ROUTINE'), ('pg_type', 'TYPE'))
        kinds(classid, kind) USING (classid)
    WHERE datname = current_database() AND deptype = 'a' AND rolname ^@ 'tidemark_as_'
      AND NOT EXISTS (SELECT FROM pg_shdepend WHERE (dbid, refobjid, deptype) = (held.dbid, held.refobjid, 'o'))) revocations(command);
END $$
