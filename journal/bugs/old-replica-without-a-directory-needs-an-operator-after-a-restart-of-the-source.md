# A replica from a backup waited for an operator if the data directory was lost and the source had restarted

Fixed. Stop.

**Found by.** A tester of the fix for [the same without a restart](an-old-replica-without-a-directory-waited-for-an-operator.md).

**How it showed.** The replica was backed up, and the source and Tidemark restarted. Then the data directory was lost, and the replica restored. Readers were refused, and the log said that the copy "may hold WAL that the source has lost". Nothing was lost.

**Cause.** The records that would tell that restart from a restore of the source went with the data directory.

**Fix.** [The source keeps a duplicate of those records](second-site-needs-an-operator-once-the-records-are-lost.md). That entry says when it has none, and the copy then still waits for `resync --all`.

**Cost.** None beyond that fix's.

**Test.** `RestoredMainSiteTest.anOldReplicaWithoutADirectoryWaitsOnlyIfTheSourceHasRestarted`, with the source's records.
