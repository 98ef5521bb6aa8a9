# A plan missed a partition that its snapshot saw, and showed half of a commit

Fixed before any release. Wrong answer, on real tables.

**Found by.** An independent check of real tables, first by reading.

**How it showed.** `BEGIN; EXECUTE q` over a partitioned table and a total. The source adds a partition with a row, and raises the total. The next `EXECUTE q` gave the new total without the row. Plain queries beside frequent DDL were wrong too, 16 times in 40 s.

**Cause.** Partitions [come and go](../real-partitions.md) without a lock that a reader conflicts with. A transaction that already holds its locks reads no invalidations. Besides, a statement plans under one snapshot and runs under another,
and a commit is visible a moment before its invalidations are sent. The guard only looked at the partitions that a plan had, so it could not miss one.

**Fix.** `guard_plan.c`. A parent records the last transaction that changed its members, and a plan runs only under a snapshot that sees the same one as its planner did. The planner first waits for the invalidations of commits that it sees.
A cached plan is replaced without an error, since the next lock on the parent reads invalidations again.

**Cost.** A statement gets 40001 if a partition comes or goes while it is being planned. Planning it again there would need a copy of every query.

**Test.** `GuardTest.noPlanLacksAPartitionThatItsSnapshotSees`. The wait for invalidations is only under its random load; no test forces that order.
