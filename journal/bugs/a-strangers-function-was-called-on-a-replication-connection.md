# A stranger's function was called on a replication connection, although the check before it had failed

Fixed. Security.

**Found by.** A tester of the fix for [a-stranger-can-replace-a-schema-that-is-dropped-by-hand](a-stranger-can-replace-a-schema-that-is-dropped-by-hand.md).

**How it showed.** A superuser dropped both of Tidemark's schemas, and a role with `CREATE` on the database made others of those names, with a function `raise_note`.
When capture connected again and read its notes, that function ran with Tidemark's rights. No race was needed.

**Cause.** [The check](a-stranger-can-replace-a-schema-that-is-dropped-by-hand.md) is sent with the call, and counts on both being one transaction. On a replication connection the driver sends them as separate queries, all at once.

**Fix.** On such a connection `Session` puts them between `BEGIN` and `COMMIT`.

**Cost.** Two more statements for each note that capture reads when it connects.

**Test.** `SourceEscalationTest.norOnAReplicationConnection`
