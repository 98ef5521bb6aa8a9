# The status missed a table that refused on a head where the gate could not publish

Fixed. Status.

**Found by.** The promise check.

**How it showed.** Three answers omitted a table that refused for 14 s at a site that was 35 s behind. They did not report health. That record is lost, so it is not certain that this was its cause:
random schema changes showed the same only while the gate's session on the head was blocked, and never behind a stalled shard.

**Cause.** When that session times out, the gate takes the site for closed, and stopped asking [which tables its shards have changed](status-does-not-name-a-table-that-refuses.md). The head still answers readers at its last LSN.

**Fix.** A server is probed for as long as it answers (`SiteReaders.follow`). It is not probed beyond 2 s of failures, since it may have become another database; the list then stays as it was until the gate has the head back.

**Cost.** None.

**Test.** `ObservedHealthTest.aTableIsNamedThatRefusesOnAHeadWhereTheGateCannotPublish`
