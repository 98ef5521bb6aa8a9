# A head denies a table that was changed after its shard's old disk was made

Open. Wrong answer.

**How it showed.** In the promise check, both copies of a shard returned with old disks. The gate closed the head, but ten seconds later a new gate opened it.
For 77 s, 433 reads then got 42P01, `relation "tidemark_data.shard_…" does not exist`, and not 40001.
`tidemark.consistent_lsn()` answers, since the head itself is intact.

**Cause.** A new gate lets the head read a copy that lacks what was published, and relies on its guard. But the head asks a shard for a view that is named after the table's shape. An old copy lacks it, and its parser says so before the
view's guard can refuse. [Other servers deny names](server-denies-a-name-that-exists.md) for the same reason.

**What was tried.** Nothing yet. The gate could keep the head out of such a copy, as it is after the copy's restart.

**How to avoid it.** Retry a 42P01 that names a relation in `tidemark_data`, as you would a 40001.

**Test.** `head_denies_a_table_that_an_old_shard_lacks` in [it/known-issues](../../it/known-issues), expected to fail.
