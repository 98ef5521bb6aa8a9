# An old snapshot saw empty tables after a rebuild

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** With the replica's role as `docs/operating/security.md` has it, a `REPEATABLE READ` transaction that spanned a rebuild of its
server found every table empty, at its old consistent LSN.

**Cause.** `Installation.beginSync` relied on terminating the sessions that had a snapshot. Without `pg_read_all_stats`,
`pg_stat_activity` does not show those of other roles, so it ended none.

**Fix.** It truncates `tidemark.serving`. An old snapshot sees a truncated table empty, so the guard refuses it with 40001, whatever
Tidemark's role may see. A reader that has passed the guard holds a lock on that table, and is terminated.

**Cost.** A rebuild does not begin while a session that Tidemark may not terminate, such as a superuser's, is in a transaction that has
read a table. It says so, and tries again.

**Test.** `ReadersOfARebuildTest.anOldSnapshotIsRefusedAlthoughTidemarksRoleCannotSeeIt`
