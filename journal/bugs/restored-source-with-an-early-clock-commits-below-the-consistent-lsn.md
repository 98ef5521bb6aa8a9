# A restored source whose clock was early could commit below the consistent LSN

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The data directory was lost, and the source was restored from an image that lacked only WAL without commits. A new commit
below the consistent LSN had a time no later than the last that the replica knew. It was applied, and showed channel by channel. New commits below the snapshot of a
rebuilt copy were skipped, and a slot that was advanced by hand hid any restore.

**Cause.** [The check](restored-source-committed-below-the-consistent-lsn.md) went by commit times, and read only from the slot on.

**Fix.** Capture passes on nothing beyond a limit that it has first written to the source ([notes on the source](../../docs/operating/source.md#notes-on-the-source), `ReadLimit`). A restored source has
an old limit, whatever its clock and slot say. The limit lies a few seconds of WAL ahead. Within that, a new commit is now judged by the time that capture would have given it, which is
always later than the replica's last. [The rest was closed later](short-restore-with-the-same-commit-times-goes-unnoticed.md).

**Cost.** Capture commits a `setval` on the source about every two seconds under load, and waits for one when the WAL suddenly grows faster. It stops if it cannot write.
A restored source is refused even if only WAL without commits was lost. The installed SQL has four sequences and a function more.

**Test.** `SourceRestoreTest.aRestoredSourceStopsItThoughItsSlotWasAdvanced`, `WalRereaderTest.aNewCommitBelowWhatIsResolvedIsFoundWhateverItsTime`, `ReadLimitTest`.
