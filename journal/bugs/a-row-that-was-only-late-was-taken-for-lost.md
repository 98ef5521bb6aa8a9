# A moved row that was only late was taken for lost, and its table closed

Fixed. Stall.

**Found by.** The promise check saw a table closed over a moved row, once. This cause was found by reading, and then shown in the simulation. The logs are gone, so it is not proven to be the same.

**How it showed.** One shard is filled from the source, and so skips a row that another shard waits for. Then it needs a later row from that other shard. After ten seconds it closed the later row's table, which nobody had altered
("missing from its former channel"), unless the rebuild of all shards had taken this copy by then. A spare copy is not taken. No read was wrong.

**Cause.** Channels that wait for each other [in a circle](wait-for-a-moved-row-has-no-end.md) have lost a row, and each took its own for that one. But only the earliest is missing. That one has a sender that is past its commit, and so needs no rule about circles.

**Fix.** A channel notes the commit of the row that it waits for, and only a circle within one commit counts.

**Cost.** A new column in `awaited_row` on the copies.

**Test.** `AwaitedRowTest.aRowIsNotLostBecauseItsSenderWaitsForOneThatThisChannelHasSkipped`. In the simulation, `ClosedTables` now fails if a row is taken for lost and no fault has dropped one of its commit, as at `REBUILDS:23` without the fix.
