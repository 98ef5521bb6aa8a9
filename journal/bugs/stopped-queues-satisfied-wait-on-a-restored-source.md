# `wait` and `resync TABLE` were satisfied by lost WAL in stopped queues

Fixed. Wrong answer.

**Found by.** A developer, while fixing [resync-said-done-on-a-restored-source](resync-said-done-on-a-restored-source.md).

**How it showed.** Tidemark was stopped with WAL in its queues that the replica had yet to apply, and the source was restored without that WAL. `wait` began. The source's WAL then overtook the queues, and Tidemark started.
Capture refused the source, but the queues took the replica past the target. `wait` exited with 0 although the replica lacked the source's last commit, and `resync TABLE` said "Done".

**Cause.** The check before the wait could not ask the stopped queues how far they reach. At the check after it, the source was no longer behind.

**Fix.** Both commands first note whether anything reads the slot, and the source's `commit_limit`, which a capture raises when it begins to read. If nothing has read the slot from then on, a replica beyond the WAL's end of that time proves a restore.

**What it does not cover.** A slot in use counts as read: another Tidemark's in the same database, or one that capture holds for its check while no gate knows the queues' ends.

**Cost.** One more query on the source, before the wait and after it.

**Test.** `SourceRestoreTest.aCommandIsNotSatisfiedByLostWalFromStoppedQueues`
