# A pause ended without a word if the data directories were lost

Fixed. Status.

**Found by.** Known at format 6.

**How it showed.** The replica moved on without a `resume`.

**Cause.** The pause was kept only in ZooKeeper.

**Fix.** New queues take the pause over from the [notes on the source](../../docs/operating/source.md#notes-on-the-source).

**Cost.** None. The status counts the pause from when the new queues were made.

**Test.** `NewQueuesTest.aPauseOutlastsTheDataDirectory`.
