# A session cached an old list of partitions

Fixed.

**Found by.** The random load of `GuardTest.noPlanLacksAPartitionThatItsSnapshotSees`, once, on real tables. 2,400 further attachments did not repeat it.

**How it showed.** A query got 40001 because a partition had come while it was planned. The session's later queries then lacked that partition, with no error, and so showed half a commit.

**Cause.** PostgreSQL lists a table's partitions, looks up their bounds, and then caches the result. If a look-up reads the invalidation of an attachment that has just committed, the old list is cached all the same, and no further invalidation comes.
[The guard on plans](a-plan-missed-a-partition-that-its-snapshot-saw.md) took the caches for current once all invalidations had been read, and gave such plans the newest tag.
It was found by reading, and confirmed on 18.6 with a breakpoint just after the listing.

**Fix.** When a parent's members have changed since the snapshot, planning and the executor's start drop the cached entries of the plan's partitioned tables (`forget_partition_lists`). That is always so when the race has occurred.

**Cost.** Under a snapshot from before a roll, each statement lists the partitions again. That was not measured.

**Not covered.** By reading, a statement that is cancelled between the listing and the end of its planning leaves the old list behind.

**A needless refusal beside it.** A plan for an older snapshot was only marked as transient, and PostgreSQL keeps such a plan while `xmin` stays the same. Beside a long write, the next transaction got one 40001. A whole run of the suite showed that, since tests share a server. Such plans now end with their transaction.

**Test.** `GuardTest.aPartitionThatComesWhileTheOthersAreListedIsNotMissed` holds the listing in the key's comparison function. `aParentShowsEachSnapshotItsOwnPartitions` has the long write. Both fail without their fixes.
