# A restored source committed below the consistent LSN, and readers saw half of that

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** The source was restored from an image that lacked only WAL without commits, and the data directory was lost.
New commits were applied below the consistent LSN, and became visible channel by channel.

**Cause.** `WalRereader.check` looked for the copies' last commit, and stopped there.

**Fix.** It reads on to the highest LSN that any channel has resolved. A commit with changes in that stretch, with a later time
than any that the copies know, cannot have been there before, and capture stops.

**Cost.** With new queues, capture reads a little further before it starts. The check goes by commit times, so it misses a
restored source whose clock was set back too.

**Test.** `SourceRestoreTest.aRestoredSourceStopsItThoughNoCommitWasLostAndTheQueuesAreGone`.
