# Index builds that followed each other kept capture at one large transaction

Fixed. Stall.

**Found by.** A tester of the fix for [an index build that waited for the walsender](index-build-waited-for-a-throttled-walsender.md).

**How it showed.** While `REINDEX CONCURRENTLY` ran in a loop, each walsender was ended 3 s into a transaction of 1.5 GB. The replica stood still until the job was over.

**Cause.** A walsender that waits to send was taken for one that capture does not read. So does any that is faster than capture, or than the network.

**Fix.** It is ended only while the queues are full, [or silent](index-build-waited-while-the-queues-did-not-answer.md).

**Cost.** An index build can wait for as long as one transaction takes to send, as it can [for a sync](index-build-waits-for-a-sync-that-is-reading.md).

**Test.** `BacklogTest.anIndexBuildDoesNotEndAWalsenderThatIsMerelySlow`
