# A new gate's first answers omitted the closed tables of a site with a head

Fixed. Status.

**Found by.** The promise check, once, under overload.

**How it showed.** Three first answers of a new gate had the second site's LSN, and omitted its two closed tables. They did not report health. With a lock that holds up the gate's session on the copy, it lasts as long as the lock.

**Cause.** A new gate resumes a head at once, and has its LSN from there. The catalog at that LSN comes from the copies, and until one had answered, that of the first sync stood in. What a copy or the head has closed by itself counted as nothing until they had said.

**Fix.** While a head answers, its site has no LSN in the status, and is not `following`, until a copy has reported a catalog for that LSN, the head has said what it has closed, and every copy that it reads has answered or failed.
What a copy that the gate cannot reach has closed by itself is still not listed; the status names that copy.

**Cost.** A new gate gives no LSN for a site while it has reached none of its copies, or while all are past a schema change that the head has yet to publish.

**Test.** `SiteStateTest.aResumedHeadHasNoLsnInTheStatusUntilItsClosedTablesAreKnown`, `ObservedHealthTest.aNewGateThatHasReadNoCopyDoesNotSayThatNoTableIsClosed`
