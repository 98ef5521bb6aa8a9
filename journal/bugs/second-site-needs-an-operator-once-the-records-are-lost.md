# A second site that missed the last capture needed an operator once the node and the first copy were lost

Fixed. Stop.

**Found by.** `FreshStartTest.aSecondSiteOutlastsTheNodeAndTheFirstCopy`, which failed once on a busy machine.

**How it showed.** The machine with `run` and the first replica was lost just after the second site had been built. That site was then left as it was: "may hold WAL that the source has lost". Nothing had been restored.
So it was with a site that was away since before capture last started, and, by reading, with a spare copy. No row was lost.

**Cause.** It came with [the fix for a forgotten restore](second-site-is-overwritten-if-the-restore-is-forgotten.md). A copy is overwritten only if the records reach back to the last attempt that fed it,
and the source noted only the latest one.

**Fix.** The source keeps a duplicate of the last 100 records, in a comment on one of Tidemark's own objects. It is written after an initial sync and by each attempt that accepts the source, and fills in what ZooKeeper has lost.
It goes back only with the source, so it lists no attempt of a lost history. Copies are judged as before, by the limits that the attempts found.

To compare the start time of the source's server would have been less exact: it stays the same in a restore with memory, and changes in a harmless restart. An unlogged table is emptied by a crash, and `pg_write_all_data` can write it.

At first a promotion listed that comment as left out, which `SourceLostTest.theSchemaIsThatOfTheFinalLsn` showed.

For a while the test avoided this bug, by letting the second site follow a commit first. It is as it was again.

**What it does not cover.** The copy [still waits for an operator](second-site-needs-an-operator-if-the-source-has-no-record-either.md) if the source has no record of its attempt either: it has missed 100 attempts or a whole resync, or a user's event trigger cannot be kept from firing, so that the comment is not written.

**Cost.** One `COMMENT` on the source at each start or takeover of capture, of about 20 kB at most, which schema-only dumps show. A function there. Not measured.

**Test.** `RestoredMainSiteTest.aSecondSiteThatMissedACaptureOutlastsTheNodeAndTheFirstCopy`, `AdmissionsTest.aDuplicateOfTheLatestEntriesHidesNoRestoreBeforeThem`.
`theSecondSiteKeepsItThoughTheRestoreIsForgotten` and `anOldReplicaWithoutADirectoryWaitsOnlyIfTheSourceHasRestarted` run with the source's duplicate and without it.
