# A long transaction made a rebuild from the source start over at `queue.cap`

Fixed. Stop.

**Found by.** Known at format 6.

**How it showed.** More than the cap was written while the source's snapshot waited for an open transaction. Capture stood still until that ended, and the
rebuild then started over.

**Cause.** The queues kept every frame from before the snapshot was asked for, since chunks of a transaction that commits after it may lie there.

**Fix.** At the cap, the rebuild moves its start to the queues' ends, and takes a transaction id on the source. It goes on if the snapshot's `xmin` turns out
to be no lower: every transaction with chunks before that start has then ended before the snapshot. [What is left](rebuild-starts-over-at-the-cap.md).

**Cost.** One transaction id for each such move.

**Test.** `RebuildWithFullQueuesTest.moreThanTheCapIsWrittenWhileTheSourceMakesTheSnapshot`
