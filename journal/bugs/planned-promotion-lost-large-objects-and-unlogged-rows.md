# A planned promotion lost large objects and unlogged rows, and exited with 0

Fixed. Lost data.

**Found by.** A model's triage of the open bugs.

**How it showed.** After `tidemark promote`, the large objects were gone, unlogged tables were empty, and an extension's tables lacked their rows. The report said so, among much else, and the exit code was 0.

**Cause.** The WAL carries none of these, and the promotion only listed them.

**Fix.** It [copies large objects and unlogged rows](../contents-outside-the-wal.md) from the closed source. For whatever else would differ it refuses before it stops the source, until `accept` names that. If a definition fails later, it ends with 1.

**Cost.** Writes stay stopped for the copy, and the replica holds those contents twice for a while. A source with a materialized view, an event trigger or an excluded table needs a line in `accept`.

**Test.** `ContentsTest`, `ShardedPromotionTest.unloggedRowsAndLargeObjectsFollowAChangeOfThePrimary`
