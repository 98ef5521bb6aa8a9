# An idle reader held up a rebuild, and with it the other site

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** One reader was idle in a `READ COMMITTED` transaction when its server was to be rebuilt. The rebuild waited for it
without limit and pinned the queues, so the other site stopped at their cap too.

**Cause.** Only sessions with a snapshot were terminated, and this one had locks but no snapshot. The rebuild's DDL had neither a lock
timeout nor eviction.

**Fix.** While a rebuild runs its DDL, a second connection terminates whoever has held it up for a second
(`ReaderEviction.clearClosedServer`). The server refuses all reads by then, so such a session has nothing to lose.

**Cost.** None.

**Test.** `ReadersOfARebuildTest.idleReadersDoNotHoldUpARebuild`
