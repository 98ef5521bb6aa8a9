# A change to thousands of tables at once overflows the replica's lock table

Open. Stop.

**How it showed.** "Out of shared memory" stops every table until the server is reconfigured.

**Cause.** All views of one source transaction, or all users of an altered type, are made in one transaction.

**What was tried.** Nothing yet. The plan: make those in steps too, with the tables closed until the last.

**How to avoid it.** Raise `max_locks_per_transaction` on the replica.

**Test.** `lock_table_overflows_on_the_replica` in [it/known-issues](../../it/known-issues), expected to fail.
