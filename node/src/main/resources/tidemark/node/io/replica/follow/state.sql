-- See DefinitionFollower.State.
SELECT tidemark.lsn(),
  concat_ws(' ',
    (SELECT sum(hashtextextended(concat(oid, rolname, rolsuper, rolcreaterole, rolreplication, rolbypassrls) COLLATE "C", 0))
     FROM pg_roles),
    (SELECT concat(count(*), ' ', sum(xmin::text::int8))
     FROM (
       SELECT xmin FROM pg_auth_members UNION ALL SELECT xmin FROM tidemark.source_roles
       UNION ALL SELECT xmin FROM pg_extension UNION ALL SELECT xmin FROM pg_db_role_setting WHERE setconfig::text LIKE '%.%=%') versions),
    -- The object counts too, since the holder of its name may come and go between two polls.
    (SELECT sum(hashtextextended(concat(wanted, tidemark_data.holder_of(wanted)) COLLATE "C", 0))
     FROM tidemark_data.followed WHERE problem IS NOT NULL)),
  EXISTS (SELECT FROM tidemark_data.followed WHERE due_at <= (SELECT tidemark.lsn())),
  EXISTS (SELECT FROM tidemark_data.spent)
