# A promotion that must take back a change to very many tables runs out of locks

Open. Stop.

**Found by.** Known before this round.

**How it showed.** The source is lost in the middle of a migration of some hundreds of tables. `promote` fails with "out of shared memory". Nothing is lost.

**Cause.** A promotion takes back all rows and schema changes above its LSN in one transaction.

**What was tried.** Nothing was built. In steps it would have to keep the later catalogs until the rows are done, since they say how to find those.

**How to avoid it.** Raise `max_locks_per_transaction` on the replica, restart that, and run `promote` again.

**Test.** `promotion_takes_back_a_change_of_many_tables` in [it/known-issues](../../it/known-issues), expected to fail.
