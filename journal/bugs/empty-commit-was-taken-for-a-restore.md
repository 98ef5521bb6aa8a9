# A commit whose changes were all rolled back was taken for a restore of the source

Fixed. Stop.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** The last commit had been streamed, and wholly rolled back to a savepoint. After a crash of the source and the
loss of the data directory, capture stopped with a false "the source has lost WAL".

**Cause.** `Transaction.commit` sent an empty part to every channel that had been sent chunks. That became the replica's last
commit, which the source does not send when it reads the transaction in one piece.

**Fix.** A transaction keeps the oldest savepoint of its chunks on each channel. When that is rolled back, the channel drops its
chunks and gets no part.

**Cost.** None.

**Test.** `CaptureTest.aChannelWhoseChunksAreAllRolledBackGetsNoPart`.
