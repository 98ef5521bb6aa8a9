# The status did not name a table that refused behind a stalled shard or a backlog

Fixed. Status.

**Found by.** Known at format 6. The review of the code and the promise check at that format found it too.

**How it showed.** The table raised 40001, the status listed none, and `/readyz?lag=1min` was 200.

**Cause.** The list came from the catalog at the site's LSN, but a copy changes a table's view as soon as it gets to the change.

**Fix.** While a site is late, `ReaderProbe` asks the copies that are read which views they have changed above its LSN. A table that stays so for 1.5
s is listed as closed, with the cause `changed_ahead`. A new gate reports no site as readable before its probe has been answered.

**Cost.** `/readyz` gives 503 for such a table, and `wait --whole` waits for it. Copies have a new view, and heads a foreign table for each shard.

**Test.** `ObservedHealthTest.ofTheTablesThatOneShardHasChangedThoseThatRefuseAreNamed`, `aTableThatAnUnfinishedTransactionHasChangedIsNamed`
