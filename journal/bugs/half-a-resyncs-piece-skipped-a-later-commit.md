# A channel that had stopped amid a resync's rows skipped part of a later commit

Fixed. Lost data.

**Found by.** A tester of the core.

**How it showed.** The replica's disk filled while a table was resynced, and then the data directory was lost. Tidemark caught up and reported health, but another table lacked a row for good: 2,506 debits for 2,507 credits.

**Cause.** A channel's position counts the changes of its next part, and outlasts the queues. A resync's rows do not, so no position may count them. But batches that had been halved after failures ended amid a piece,
and with new queues that count skipped the first changes of the next part.

**Fix.** A batch that has begun a piece takes all of it (`Worker.mayStopBefore`). The tester's case no longer gets a channel amid a piece, and ends with equal tables.

**Cost.** The smallest batch of a resync is one piece, of up to 512 kB, and not one row.

**Test.** `ReplayTest.aPieceIsTakenWholeEvenByTheSmallestBatch`. The simulation has no case of it: its pieces have a few rows, and its batches do not shrink.
