# After a promotion, the gate opened the site's spare head

Fixed. Wrong answer.

**Found by.** A tester of the operator's tools.

**How it showed.** A second site kept the nodes running. The promotion had not fenced the spare head and copies, since they were down, or since it was made with `--replica`. The gate failed over to them.
That head looked writable, and answered without the promoted database's writes.

**Cause.** To the heads' failover, a promoted server looked like one that is down.

**Fix.** The gate records in ZooKeeper which servers it has found promoted (`PromotedServers`). While a site has one, it ends each other head's lease and makes it read-only.
A server leaves the record when it answers as not promoted, or leaves the file. [A gate that has never seen one](a-spare-head-opens-if-no-gate-has-seen-the-promotion.md) cannot know.

**Cost.** A read from ZooKeeper for each site with heads when a gate starts. To promote one spare copy closes its site's heads, and the command does not say so. Spare copies are still fed, and [keep old versions](spare-copy-of-a-promoted-site-keeps-old-versions.md). [A fenced server that is down keeps the site closed](a-retired-server-that-is-down-keeps-its-site-closed.md).

**Test.** `SpareServersTest.theSpareHeadOfAPromotedSiteStaysClosedUntilThatIsEmptied`
