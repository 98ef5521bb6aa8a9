# A channel's wait for a moved row had no end

Fixed. Stop.

**Found by.** Known at format 6.

**How it showed.** With a saved row removed by hand, all tables waited for good. [Two ways to lose one](shard-waited-for-a-row-that-a-closed-table-had-dropped.md)
had been fixed.

**Cause.** A channel polled for the row even when its sender was past that commit, or was itself waiting for this channel.

**Fix.** A handover's id names the channel that saves the row. After ten seconds, in which the gate may rebuild the copy, the waiting channel looks at
that one on every copy that answers. It closes the table if the sender is past the commit, or waits in a circle that leads back to the row (`AwaitedRow`).
A sender that is only slow, or does not answer, closes nothing.

**Cost.** The ids of handovers in frames have changed, and the replica has the new table `awaited_row`.

**Test.** `EndlessWaitsTest.aMovedRowThatIsLostClosesItsTableUntilItIsResynced`, `AwaitedRowTest`. The simulation's `REBUILDS` lose such rows too.
