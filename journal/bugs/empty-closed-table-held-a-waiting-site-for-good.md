# An empty table that was closed held a waiting site until the queues were half full

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A test closed a table without rows, with `queue.copies = 1` and a site that waits for closed tables. The resync
never ended, and the table stayed closed at every site.

**Cause.** The site stops applying before the closing until the resync's first rows are on their way, and the resync ends only
when every site has applied its beginning. An empty table has no first rows.

**Fix.** The hold is also lifted when a resync has read all its rows.

**Cost.** None.

**Test.** `NewQueuesTest.aServerWithAnOldDiskStaysClosedThoughItsSiteIsNowSetToWait`, whose closed table is empty.
