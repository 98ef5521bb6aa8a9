# `promote` and `wait` accepted a source that was not the one being followed

Fixed. Lost data.

**Found by.** The review of the code at format 6.

**How it showed.** With a source restored from a backup, which capture refuses, `wait` exited with 0 and `promote` said that it
had all commits. With a wrong `source` in the file, a stranger was made read-only and its definitions were used.

**Cause.** Both only compared LSNs, and the replica was already above the source's.

**Fix.** Both fail if the source's WAL ends below what the replica or the queues hold (`SourcePositionCheck`), before they wait
and after. Whatever lies above that has to come through capture, which checks it. `promote` also checks the source's identifier,
slot and triggers, and that something reads the slot there, which tells the source from a clone.

**Cost.** `wait` without `--lsn` asks the source twice, and fails if it has gone meanwhile.

**Test.** `StoppedSourceTest.aRestoredSourceIsNeitherWaitedForNorPromoted`
