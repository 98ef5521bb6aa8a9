# A stranger's function could be called if Tidemark's schema was dropped by hand

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A superuser dropped Tidemark's schema while it ran. A role with `CREATE` on the database committed a schema and a function of the same names between
[the check](a-schema-in-the-place-of-a-dropped-one-was-called.md) and the next statement, and that function ran with Tidemark's rights.

**Cause.** A function can only be called by name, and the check was a transaction of its own. The reading of the secret and the initial sync had no check at all.

**Fix.** Each such statement is sent behind two others, in one transaction: the first locks an object in the schema, and the second fails unless the schema is the installation's (`SourceObjects.guarded`).
The schema itself is not locked, since any role could then queue for that lock and hold capture up.

**Cost.** Two small queries for each such statement, in the same round trip. An uncommitted `DROP SCHEMA` makes them wait.

**Test.** `SourceEscalationTest.norIsOneThatIsCommittedAfterTheCheck`
