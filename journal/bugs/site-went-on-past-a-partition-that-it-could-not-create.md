# A waiting site went on past a partition that it could not create

Fixed. Lost data.

**How it showed.** The replica failed to create the next partition of a table that it had whole. The site published on, while the parent refused its readers. After a lost source, `promote` had no whole LSN to offer:
the partition's rows were gone, though the other tables had their transactions. It asked only for the partition's name, and left out the parent too.

**Cause.** For closures at the source, a partition of a whole parent always holds the sites. A relation that one server cannot create was judged by itself alone, and so counted as new.

**Fix.** It holds the site if a parent has another member that the server had whole just before (`QuarantinedRelation.closesWholeParent`). The parent itself does not count: a new partitioned table with a generated column
that the replica cannot compute is whole until its first partition, and must hold nothing. The copy judges again when the transaction has ended, since that may attach the table. The choice that `promote` shows names the parents.

**Cost.** One more catalog is read for each such relation that the site has not passed. A table that the site has gone on without, and that a later transaction attaches, still holds nothing: its alert has been raised by then.

**Test.** `MissingTableTest.anUncreatablePartitionHoldsASiteOnlyIfItClosesRowsThatWereWhole`
