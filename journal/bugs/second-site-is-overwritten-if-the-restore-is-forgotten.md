# A second site that was away during a restore was overwritten if the record of the restore was lost

Fixed. Lost data.

**Found by.** A developer, while fixing [second-site-was-overwritten-from-a-restored-one](second-site-was-overwritten-from-a-restored-one.md).

**How it showed.** The source and the first replica came back from a backup while the second site, which alone had the last commit, was away. Before it returned, the data directory was lost and the
first replica restored again. The second site was then rebuilt from the first, and that commit was gone.
One restore was enough if the node came back with an empty directory and a clock that was an hour behind.

**Cause.** A returning copy was overwritten unless a record (`Admissions`) with a higher attempt number said that it had lost commits. So a missing record, or a number from a wrong clock, counted as "nothing lost".
There was also no record if the source seemed not to have restarted, a copy that had taken no frame was not judged, and apply's records were up to half a second old.

**Fix.** A copy is fed or emptied only if the records vouch for it.
- Every capture attempt is listed, before its first frame. One that accepts the source records the source's limits, whether or not the server has restarted. A copy is judged by the lowest limits after its attempt.
- An attempt that is not listed may be of a lost history, whatever its number. The first copy's duplicate fills gaps, but not with a history that has gone another way.
- The source notes the last attempt that accepted it. If the list lacks that one, records were lost, and no earlier attempt can be judged. An attempt with a lower number gives way to one with a higher.
- A copy that is filled, or joined to new queues, is stamped with an attempt, which counts until it has taken a frame.
- Apply reads the records when it starts, and uses older ones only if ZooKeeper does not answer within half a second.

A copy that nothing vouches for "may hold WAL that the source has lost", and waits for an operator. After a lost data directory the duplicate vouches as before.
[The source now keeps the latest records too](second-site-needs-an-operator-once-the-records-are-lost.md), which spares most of the stops below.

**What it does not cover.** [A node that is restored with its memory](second-site-is-overwritten-if-the-node-is-restored-with-its-memory.md).
Later fixes closed [a gap during a resync](a-lost-directory-during-a-resync-forgot-the-restore.md), and narrowed [a stop that this one caused](an-old-replica-without-a-directory-waited-for-an-operator.md).

**Cost.** If ZooKeeper's data and the first copy are both lost, a copy that has taken no frame of the last attempt waits for an operator, although there may have been no restore. So does one that has missed 1,000 attempts.
With an old ZooKeeper, apply waits for the first copy's duplicate. Each start or takeover of capture writes two more records to ZooKeeper and one more note on the source; not measured. A sequence on the source, and a column in the copies' format.

**Test.** In `RestoredMainSiteTest`: `theSecondSiteKeepsItThoughTheRestoreIsForgotten`, `theSecondSiteKeepsItThoughTheClockWasSetBack`, `aSecondSiteThatHasTakenNoFrameSinceItWasBuiltKeepsIt`, `replicationGoesOnAfterALostDirectoryThoughTheClockWasSetBack`.
They change the attempts' numbers, and no real clock. `AdmissionsTest`. No test shows that apply's records are fresh.
