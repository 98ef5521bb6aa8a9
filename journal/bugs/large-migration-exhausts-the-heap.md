# A large migration in one transaction exhausts the heap

Open. Stop.

**How it showed.** 40 `ALTER TABLE`s on 1,000 partitions end the node with `OutOfMemoryError`, and again at a restart.

**Cause.** Capture keeps every description of an open transaction as objects.

**What was tried.** Nothing yet. The plan: keep them as text in the spill area.

**How to avoid it.** Commit the migration in pieces, or use a larger heap.

**Test.** `migration_exhausts_the_heap` in [it/known-issues](../../it/known-issues), expected to fail.
