# A replica from a backup waits for an operator if the data directory is lost and the source has restarted

Open. Stop.

**Found by.** A tester of the fix for [the same without a restart](an-old-replica-without-a-directory-waited-for-an-operator.md).

**How it showed.** The replica was backed up, and the source and Tidemark restarted. Then the data directory was lost, and the replica restored. Readers were refused, and the log said that the copy "may hold WAL that the source has lost". Nothing was lost.

**Cause.** The records that would tell that restart from a restore of the source went with the data directory.

**What was tried.** Nothing was built. The refusal [protects commits that only the copy may have](second-site-is-overwritten-if-the-restore-is-forgotten.md).

**How to avoid it.** If the source was not restored, run `tidemark resync --all`.

**Test.** `old_replica_without_a_directory_needs_an_operator` in [it/known-issues](../../it/known-issues), expected to fail.
