# `CREATE INDEX CONCURRENTLY` on the source waited while the queues did not answer

Fixed. Harm to the source.

**Found by.** A tester of the fix for [a walsender that is merely slow](index-builds-kept-capture-at-one-transaction.md).

**How it showed.** The only bookie froze amid a walsender's first large transaction. An index build on another table waited until its timeout of a minute.

**Cause.** That walsender [holds a snapshot](index-build-waited-for-a-throttled-walsender.md), and was ended only while the queues were full.

**Fix.** It is also ended if capture is throttled and no frame has been acknowledged for 10 s (`CaptureLoop.isHeldUpByQueues`).

**Cost.** Capture then starts again, and the transaction is sent again. While some queues answer and others do not, the build still waits (read, not run).

**Test.** `BacklogTest.anIndexBuildEndsAWalsenderThatWaitsForFrozenQueues`
