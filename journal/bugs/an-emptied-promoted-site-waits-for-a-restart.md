# A promoted site that got an empty database was not built until the gate restarted

Fixed. Stop.

**Found by.** Testers of the operator's tools.

**How it showed.** After a drill, the promoted second site got an empty database at the same address. The status went on saying "given up: the database has been promoted".
Once [a promoted server closed its site's heads](a-spare-head-opened-beside-the-promoted-one.md), a drill on one spare copy kept the live site closed in the same way.

**Cause.** `CopyPublisher` never connected again to a copy that it had found promoted.

**Fix.** It asks every 2 s. A site counts as promoted while one of its copies was last found so, [even one that is down](a-retired-server-that-is-down-keeps-its-site-closed.md).

**Cost.** The gate connects to each promoted copy every 2 s, until its site leaves the configuration.

**Test.** `SpareServersTest.aSiteOpensAgainOnceItsPromotedCopyIsEmptied`
