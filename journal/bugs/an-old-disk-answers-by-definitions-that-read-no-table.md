# A closed server answers by its old functions, if the query reads no table

Open. Wrong answer.

**Found by.** An independent test of what readers get.

**How it showed.** The source replaced a view of constant rates and a function. A single server then returned with an old disk. It refused its tables, but gave (1, 100) to a reader that had got (2, 200). A head that the gate cannot reach does the same.

**Cause.** Only the tables' views called `tidemark.guard()`. An old disk cannot know what has changed since, so every carried view and routine needs the guard for good.

**What is fixed.** A healthy spare head did it too, and [now follows the source](a-spare-head-denied-what-the-source-had-granted.md).
A view that reads no relation keeps [a cut-off's guard](../cutoffs.md), which now asks `tidemark.guard()` too, and an upgrade adds it. It is an arm of a `UNION ALL`: with a `WHERE`, the planner would decide `rate = 2` by the old constant, and run nothing.
Such a view pays that guard, and prints with it.

From PostgreSQL 17 on, a single server that carries a routine refuses readers' logins with 40001 from its restart until it has proved itself (`refuse-login.sql`). A restart ends all sessions, so none gets past that.
Members of `pg_monitor` are let in, for the status. The cost is that readers cannot reach their own tables meanwhile either, and that libpq gives no SQLSTATE for a failed login.
A head has no such trigger: libpq does not go on to its next host after that error, and a head that is cut off keeps its sessions.

For the same reason [a site that has been through a switchover](a-restarted-replica-kept-writers-from-the-primary.md) refuses no one.

On real tables the extension refuses the source's routines, views and sequences to all but superusers until the server has proved itself, on every release (`guard_routines.c`, `GuardTest`).

**What is left,** on row versions. On PostgreSQL 15 and 16, on a head, after a switchover, and for superusers and members of `pg_monitor`: a function that is called by itself. A view that names a table which its plan does not read. A view that was taken over from a user, or at a switchover, until the source changes it.

**What was tried.** Every routine got an `IMMUTABLE` guard in its text, which the planner folds away, and which lets a restore and Tidemark's own sessions pass. A function of one expression got it in a `CASE`, to stay inlined.
Of the eight test classes that were run to their end on it, three failed:

| Test | What the guard did |
|---|---|
| `TodaysDefinitionsTest` | A statement's functions no longer all read in one snapshot, and so gave a mixed answer. Functions that return a bare literal raised 42804 |
| `ReplacedObjectsTest` | A user's view went on with a function's old text. Its copy by hand was probably no longer recognised, which goes by the text |
| `ReplicaUsersCodeTest` | Indexes were left out: the guard's qualified name counts as a call of another role's code |

So it gave wrong answers on a healthy server, to end one on a restored server, and was not kept. Each of these could be mended, but the rewriting would then apply to every routine for good, and not to a few for a while.
It would still miss aggregates, a `STRICT` function of a null, and the plans that a session keeps on a head that is cut off.

**How to avoid it.** Call `tidemark.consistent_lsn()`, or read a table, in the same transaction.

**Test.** `old_disk_answers_by_its_old_functions` in [it/known-issues](../../it/known-issues), expected to fail. For the views and the logins, `RestartTest.aRestartedOrRestoredReplicaRefusesUntilItIsProved`
