# A replica from a backup waited for an operator if the data directory was lost too

Fixed. Stop.

**Found by.** A tester of the fix for [second-site-is-overwritten-if-the-restore-is-forgotten](second-site-is-overwritten-if-the-restore-is-forgotten.md), which caused it.

**How it showed.** The replica was backed up, and Tidemark restarted. Then the data directory was lost and the replica restored. Tidemark used to copy all tables again, but now said that the copy "may hold WAL that the source has lost".

**Cause.** The backup's records lacked the last capture attempt. Any such gap counted as a possible restore of the source.

**Fix.** Each record names the run of the source's server that was accepted. A first copy is filled again despite a gap if both of these hold:
- The present run was accepted before the gap, so the source has not restarted in it.
- The copy is behind a slot that was advanced only as far as the copies had applied. So it has come back from a backup, and was not merely away.

**What it does not cover.** If the source has restarted since the backup, the copy still waits for `resync --all`: the records that would tell a restart from a restore are gone. So it does if replicated queues had let the slot pass a copy.
That is the price of the earlier fix. Other copies are judged as before.
All this now matters only if [the source has no duplicate of the records](second-site-needs-an-operator-once-the-records-are-lost.md).

**Cost.** A field in the records. A source that is restored with its memory seems not to have restarted. If the records of that are lost, and a backup with the lost commits is then restored as the first copy, that copy is filled again; the backup keeps them.

**Test.** `RestoredMainSiteTest.anOldReplicaWithoutADirectoryWaitsOnlyIfTheSourceHasRestarted`, `AdmissionsTest.aGapIsWithinARunOnlyIfThatWasAcceptedBeforeIt`. No test shows the second condition alone.
