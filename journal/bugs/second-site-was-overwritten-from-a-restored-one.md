# An intact second site was overwritten from a restored one

Fixed. Lost data.

**Found by.** A tester of the operator's tools.

**How it showed.** The source, the first replica and the data directory came back from a backup. Only the second site had the last 20 commits. Capture refused the source, but the gate
rebuilt the second site from the first. The refusal then lapsed with its only witness. A second site that was down at first was overwritten without a word.

**Cause.** New queues begin at the first copies, and any other copy counted as empty. A rebuild from a peer asked nothing of the source. A copy that was away when the source was accepted was never compared with it.

**Fix.** Before a whole copy is emptied:
- If it has earlier queues, capture must have accepted the source for the present ones.
- It must hold nothing that the source has lost. Whenever capture accepts a new run of the source's server, it records the source's [notes](../../docs/operating/source.md#notes-on-the-source) as it found them, with its attempt's number
  (`Admissions`). A channel's cursor names the last attempt that fed it, so the first later record says how far that channel may have got. This needs no WAL, and holds for a resync that Tidemark starts by itself too.

Apply makes the second check too. The test showed why: restored queues fitted the cursors of the channels that had lost nothing, and those took the new history's rows.

The records are in ZooKeeper, and on the first copy. Only `resync --all` ends them.

**What it does not cover.** These gaps were [another bug](second-site-is-overwritten-if-the-restore-is-forgotten.md). The records are lost if ZooKeeper's data and the first copy both go back or are lost again while the other copy is still away. Attempts are ordered by the nodes' clocks once ZooKeeper
has gone back. A source that is restored with its memory has no new run. A copy is not judged before it has taken a frame, and apply learns of a record up to half a second late.

**Cost.** Such a copy stays as it is until an operator acts, and is closed if it has restarted. A table and a column in the copies' format, and a record in ZooKeeper, which each apply node reads twice a second.

**Test.** `RestoredMainSiteTest.theSecondSiteKeepsWhatOnlyItHas`, `aSecondSiteThatWasAwayKeepsItUntilTheOperatorAsks` and `aSecondSiteThatReturnsToRestoredQueuesKeepsIt`; `AdmissionsTest`. The simulation has no restored source.
