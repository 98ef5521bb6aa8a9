# Two bad disks at once lose the frames of a site that lags far behind

Open. Lost data.

**How it showed.** A site lags by more WAL than [the source keeps for it](two-bad-disks-lose-acknowledged-frames.md). Two of three queue nodes then return empty,
and the third was down when the frames were written. The site stands still until `resync --all`. Nothing that was published is lost, and the source still has the rows.

**Cause.** Every copy of those frames is gone, and so is their WAL.

**Why no fix is possible.** The changes must be on the source or in the queues. To keep them on the source without a bound is what `queue.copies = 1` and
`[existing]` do: one stalled site then fills the source's disk, or costs all sites their slot. Replicated queues exist to prevent that, so any bound leaves this case.

**How to avoid it.** Replace one disk at a time, and wait for "this node has caught up". `resync --all` recovers.

**Test.** `two_bad_disks_lose_frames_behind_a_stalled_site` in [it/known-issues](../../it/known-issues), expected to fail.
