# A moved row that was lost before a schema change was awaited for ever

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** One transaction changed the key of a row with a TOASTed value, and then altered the table. A trigger that was put on the replica by hand
dropped the saved row. All tables stood still. No other way to lose such a row is known.

**Cause.** A row [counts as lost](wait-for-a-moved-row-has-no-end.md) if its sender is past the commit, or waits for a row itself. Here the sender waited at the
barrier, for the channel that waited for the row.

**Fix.** A sender at a barrier waits for all channels of its copy, and so for every row that those wait for (`sender.sql`). That closes the circle, also through another shard.

**Cost.** None.

**Test.** `EndlessWaitsTest.soDoesOneThatIsLostBeforeASchemaChangeOfItsTransaction`, `AwaitedRowTest`, and `CatchesUp` in the simulation's `REBUILDS`.
