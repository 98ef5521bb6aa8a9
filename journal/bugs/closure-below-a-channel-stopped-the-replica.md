# After the queues were lost, unreported DDL stopped the replica for good

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The data directory was lost, and `EXPLAIN ANALYZE CREATE TABLE AS` ran before the next start. The consistent LSN never moved again.

**Cause.** New queues begin at the slot's position, and capture [put its closing commit](ddl-without-a-trigger-shows-half-a-transaction.md) just after that. A channel that had applied
more skipped the commit, while the others waited for it at the barrier. If all had applied more, the table was not closed until later.

**Fix.** New queues record how far the copies' channels have got (`Setup.vouched`), and capture adds commits only above that.

**Cost.** One more field in the stored setup. If a channel was in the middle of a large commit, its LSN is unknown, and the source's present position counts:
[unreported DDL before it](ddl-that-the-look-at-the-catalogs-misses.md) is then closed only there.

**Test.** `NewQueuesTest.unreportedDdlIsClosedAboveAllThatTheChannelsHaveApplied`
