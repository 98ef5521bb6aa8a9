# Two bad disks at once lost the frames of a site that lagged far behind

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A site lagged by more WAL than [the source keeps for it](two-bad-disks-lose-acknowledged-frames.md). Two of three queue nodes then returned empty,
and the third was down when the frames were written. The site stood still until `resync --all`, although the source still had the rows.

**Cause.** Every copy of those frames was gone, and so was their WAL. Capture could not tell that from a slot that someone else has moved, which is left to the operator.

**Fix.** Before capture gives up WAL that a copy has yet to apply, it writes that LSN to the [note](../../docs/operating/source.md#notes-on-the-source) `released`. If the slot is then found beyond
the queues and within that note, all tables are copied again, as by `resync --all`: only once the source has passed its checks, with the published state kept until the new one is whole, and
not during a pause. The same holds if all data directories are removed.

**Cost.** Readers get 40001 during that sync. One more `setval` for every 128 MB of WAL behind a stalled copy.

**Test.** `TwoBadDisksTest.tablesAreCopiedAgainIfTheSourceHasReleasedTheLostFrames`.
