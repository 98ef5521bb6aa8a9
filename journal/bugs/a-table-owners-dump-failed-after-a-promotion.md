# A table owner's `pg_dump` failed after a promotion

Fixed. Stop.

**Found by.** A trial of promotions with ordinary roles.

**How it showed.** It got "permission denied for table promotion".

**Cause.** [The earlier fix](the-owners-dump-failed-after-a-switchover.md) showed a promotion's records only to the owner of the database. The role that owns the tables often is another, and `--source-lost` does not hand the database over.

**Fix.** They are also granted to each owner or grantee that may read all of the database's other tables and sequences, in full. Granting them to everyone was rejected: a failed step's error can quote a row.

**Cost.** A role that gets such rights only later, or a site with tables of its own that the role may not read, needs a `GRANT SELECT ON ALL TABLES IN SCHEMA tidemark`.

**Test.** `OrdinaryOwnerTest.thePromotedDatabaseKeepsItsBackupsAndItsReadOnlyDefault`
