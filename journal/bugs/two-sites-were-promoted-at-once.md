# After a lost source, two sites were promoted at once

Fixed. Lost data.

**Found by.** A tester of the fix for [a second promoted site](second-site-was-promoted-after-a-lost-source.md).

**How it showed.** `promote --source-lost` ran for two sites at the same time, or one waited at its question while the other ran. Both sites took writes, without a warning.

**Cause.** The other sites were asked once, before the question and the drain. A promotion of a former state never looked at the answer, and heads, which are fenced first, were not asked.

**Fix.** Just before its fence, a promotion announces that on its own servers, in the name of the session that will fence. Then it asks all servers of the other sites. Of two that race, at least one sees the other,
and waits until that has fenced or backed off. This needs neither ZooKeeper nor the source, and an announcement ends with its session. A site that does not answer within 5 s still has no say.

**Cost.** With `--source-lost`, a site that is silent delays the fence by another 5 s.

**Test.** `StoppedSourceTest.ofTwoSitesThatArePromotedAtOnceOneRefuses`
