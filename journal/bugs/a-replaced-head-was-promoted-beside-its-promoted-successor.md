# A replaced head was promoted though its successor had been

Fixed. Lost data.

**Found by.** A tester of [the check for a replaced head](a-replaced-head-was-promoted-without-a-warning.md).

**How it showed.** The second head and copy took over, and were promoted. The first pair returned, and its head was named. That gave a second writable database, without rows that readers had seen.

**Cause.** The check read tables that the promotion had dropped, and took the error for a server that is away.

**Fix.** It first asks whether the copy has been promoted. It refuses if that promotion has every commit that this head can show, and otherwise warns.

**Cost.** To give that promotion up, its copy has to be stopped.

**Test.** `SpareServersTest.aReplacedHeadIsNotPromotedBesideItsPromotedSuccessor`
