# A second site can be overwritten if the source and the node are restored with the node's memory

Open. Lost data.

**Found by.** A developer, while fixing [second-site-is-overwritten-if-the-restore-is-forgotten](second-site-is-overwritten-if-the-restore-is-forgotten.md).

**How it shows.** The source, the first replica, the queues and the running capture all return to one snapshot of their machines, memory included. The second site, which alone has the last commits, is away.
When it returns, it does not fit the queues and is rebuilt, and those commits are gone. This was found by reading, and shown by giving the copy's cursors the attempt of the new history.

**Cause.** Two histories are told apart by the capture attempts that read them. Here one attempt goes on in both, and nothing inside the snapshot can tell that it runs for the second time.

**What was tried.** Three things were built, and are kept. They narrow the bug and do not end it.
- Once its clock is right again, such a source has no commit from the time that it has lost. Capture records gaps of 10 s or more between commits in ZooKeeper (`CommitGaps`), and a copy
  with a channel whose last commit lies in one is not rebuilt. This needs no attempt. The times only rise within one set of queues, so no clock can make it keep a copy of the present history.
- [A resync of all tables](a-restore-during-a-resync-overwrote-the-second-site.md) went by the start time of the source's server. It now also sees that `commit_limit` is below what the command found, or the last capture.
- [A first copy from a backup](an-old-replica-without-a-directory-waited-for-an-operator.md) went by that time too. It is now judged by [the records on the source](second-site-needs-an-operator-once-the-records-are-lost.md), if that has them.

The copy is still overwritten in these cases. All but the first were found by reading.
- The data directory is lost as well, and the gaps with it.
- The source's clock is not put right before it has passed the last lost commit, or the gap is shorter than 10 s, or 100 longer or more recent ones have displaced it.
- The snapshot is from before the queues' first commit, or from before the copy's queues were made.
- During a resync: the snapshot is from after the command, or has none of the replaced slot's notes.

A shard that has lost nothing itself is rebuilt too. And a copy that capture could not ask, but that apply reaches before capture has accepted the restored source, can take new rows on the channels that have lost nothing.
Its lost commits stay, and it is not rebuilt. Nothing was built for those two.

To close the rest would take a random name for every few commits, which the frames and the cursors carry and the records keep for as long as a copy may be away. That was not built.

**How to avoid it.** After restoring a snapshot with memory, put the source's clock right, and restart its server and Tidemark before it takes writes. Or take a site that is away out of the configuration, and save what only it has before you put it back.

**Cost.** A write to ZooKeeper, of about 10 kB at most, for each commit that follows 10 s without one. A column in the copies' format, and one more login on the source for `resync --all` and each of its tries.

**Test.** `second_site_is_overwritten_if_one_attempt_reads_both_histories` in [it/known-issues](../../it/known-issues), expected to fail. It loses the data directory.
For what is fixed: `CommitGapsTest`, `AdmissionsTest.aNoteThatHasFallenSinceTheCommandShowsARestoreWithinARun`, and in `RestoredMainSiteTest`, `aSecondSiteKeepsACommitFromATimeInWhichTheSourceHasNone` and `norWhatItLosesBetweenTheCommandAndTheResync`.
They restore disks and then change the cursors or the recorded run. None restores a machine's memory.
