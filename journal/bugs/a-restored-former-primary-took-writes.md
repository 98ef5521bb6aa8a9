# A site that was restored to its time as the primary answered, and took writes

Fixed. Wrong answer.

**Found by.** An independent test of the operator's tools.

**How it showed.** After a drill, over and back, the site got a backup from in between. It confirmed an `INSERT` beside the primary, and `run` exited with "has been promoted".

**Cause.** [The earlier fix](restored-old-source-answered-and-took-writes.md) closes a former source on the way to its rebuild. A source that a switchover has made is also marked as promoted, which ended the process first. The checks at the start of `run` ended it too, for any former source that was restored while Tidemark was down.

**Fix.** A database whose switchover is older than the last one is not taken for promoted. Those checks let a former source through to the node, which closes it.

**Cost.** None.

**Test.** `RestoredAfterSwitchoverTest.soIsAnyFormerSourceAlsoIfTidemarkStartsLater`
