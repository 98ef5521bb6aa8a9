# A ZooKeeper snapshot that failed replaced the whole one

Fixed. Lost data.

**Found by.** A developer, while fixing [ZooKeeper's log on a full disk](a-full-disk-ruined-zookeepers-log.md).

**How it showed.** By reading, after [the log](a-full-disk-ruined-zookeepers-log.md). ZooKeeper writes a snapshot again under the same name when nothing has
changed. If that write failed, the part took the place of the whole file. That may be the only snapshot, or the only record of what a member got from its
leader.

**Cause.** `FileSnap.serialize` closes its stream after an exception too, and closing the atomic stream renames the file. The standalone server wrote in place.

**Fix.** `FailStopFiles.save` writes a draft, syncs it, and renames it only if all went well.

**Cost.** None.

**Test.** `FailedWriteTest.aSnapshotThatFailsDoesNotReplaceTheWholeOne`
