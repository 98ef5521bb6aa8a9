# A closed server answers by its old views and functions, if they read no table

Open. Wrong answer.

**Found by.** An independent test of what readers get.

**How it showed.** The source replaced a view of constant rates and a function. A single server then returned with an old disk. It refused its tables, but gave (1, 100) to a reader that had got (2, 200). A head that the gate cannot reach does the same.

**Cause.** Only the tables' views call `tidemark.guard()`.

**What was tried.** A healthy spare head did it too, and [now follows the source](a-spare-head-denied-what-the-source-had-granted.md). An old disk cannot know what has changed since, so every carried view and routine needs the guard for good.
That was written, in 25 lines: `define` gave each routine, and each view that reads no relation, the form of [a cut-off's guard](../cutoffs.md) with a test of `tidemark.serving`. It was not kept. Its one test run timed out on a busy machine and showed nothing, and by reading it has these faults:

- The guard is a second statement, so no SQL function would be inlined, and each call would take a query.
- A dump is restored into a closed database, so it would fail at any check, index or generated column that calls a carried function.
- Every routine would go through the rewriting of text that has had several bugs, and an upgrade would have to make them all again.

An `IMMUTABLE` guard, which the planner folds away, would end the first: no session outlives a restart. It would miss the plans that a session keeps on a head that is cut off. Views alone have only the last fault.

**How to avoid it.** Call `tidemark.consistent_lsn()`, or read a table, in the same transaction.

**Test.** `old_disk_answers_by_its_old_views_and_functions` in [it/known-issues](../../it/known-issues), expected to fail.
