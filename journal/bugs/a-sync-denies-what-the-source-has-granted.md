# During a sync, an ordinary role got 42501 in place of 40001

Fixed. Status.

**Found by.** An independent test of the cluster under load and faults.

**How it showed.** While an emptied single server was rebuilt, a role with the source's `SELECT` got "permission denied for view accounts", which no client retries. The initial sync does the same. So does a head that has returned empty, and once one that had just opened a table which it could not hold before.
The promise check also got it a few times for a table that had just been created.

**Cause.** PostgreSQL checks privileges before the guard runs, and the source's grants were made only when the view's LSN was published. A single server makes a new table's view before that, and a head reopens a table without publishing.

**Fix.** A new view gets the source's grants in the transaction that makes it, and so does its schema (`EarlyGrants`, `early-grants.sql`). They come from the sync's first reading, from a peer or a shard, or from the commit's own report.
They count as carried, so following corrects them before the view answers, and a promotion does not take them for the replica's own. [Placeholders were left](a-placeholder-denies-what-the-source-has-granted.md).

**What was rejected.** A grant to everyone until the LSN is published. `REVOKE` takes no lock, so a session could keep that privilege in its cache for one more statement, and read the rows.

**Cost.** A single server's worker parses each report of DDL. A new head reads the definitions twice.

**Test.** `OpeningTest.theSourcesReadersCanRetryDuringASyncAndBeforeANewTablesCommit`; `UsersObjectsTest.aTableThatTheServerCannotHoldInAnyFormKeepsItsName`. None asserts it of a new head, or of a rebuild from a peer.
