# A reader that Tidemark may not end held up a schema change, and all tables

Fixed. Stop.

**Found by.** Known at format 6.

**How it showed.** It took a superuser's session, or a replica role without `pg_signal_backend`.

**Cause.** Eviction was refused, and the change waited without a limit.

**Fix.** After three times `apply.evict-after`, a single server closes the relations that the session has locked and the change needs. It leaves their
storage and views as they are (`StorageForm.OUTDATED`), which takes no lock. All else goes on, and they are resynced once the lock is gone.
[Some changes](superusers-session-holds-up-a-drop-or-rename.md) still wait.

**Cost.** A resync of those tables. Until then a reader who names a new column gets 42703, not 40001, and a promotion has only their
rows from before the change, as of any closed table; of a closed parent it has only the partitions. A site that waits for closed tables is not exposed to that.

**Test.** `EndlessWaitsTest.aReaderThatMayNotBeEndedClosesOnlyWhatItHasLocked`.
