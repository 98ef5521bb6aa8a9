# A server's new disk forgot the apply nodes that may reopen its old one

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading. A site's own apply node loses the gate and the server, and remembers an LSN. The node leaves the file, the server gets an empty or older disk, and
the gate publishes more on that. When the first disk comes back while the node still runs, the node opens it, and the consistent LSN has gone back.

**Cause.** A gate changes [the list of those nodes](nodes-act-on-files-that-disagree.md) only with the permission of one of them. But the list was only on the server's disk.

**Fix.** ZooKeeper has it too, and the gate needs the permission of a node of both lists, or the operator's word. If ZooKeeper is lost together with the disk,
nothing is left that knows of the node; stop a node before you take it out of the file.

**Cost.** If all of a single server's own apply nodes leave the file, it waits for the operator's statement also on a new disk. ZooKeeper has a new `/site-nodes`, which a gate reads once. The layout has changed.

**Test.** `ChangedSiteTest.aNewDiskPublishesNothingWithoutTheApplyNodeThatMayVouchForTheOldOne`
