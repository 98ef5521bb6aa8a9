# The second decoding reread every open batch, again and again

Fixed. Harm to the source.

**Found by.** An independent test of [the fix that caused it](a-revert-spliced-the-logical-stream.md).

**How it showed.** Under logical decoding, beside an open transaction of 5 million rows, other commits were 10 to 50 s late, also while it idled. The source spilled 12 GB. One idle transaction with one row, and 1 GB of WAL since, made them 2 s late.

**Cause.** Each decoding starts at the slot's `restart_lsn`, which is before the oldest open transaction, and the stream stands still meanwhile. That cost had been recorded, and judged too lightly.

**Fix.** Above 64 MB of such WAL, a session asks the source ten times a second where its WAL ends (`SilenceWatch`). A connection survives a revert only if the source has heard nothing on it since the snapshot.
So what was flushed between two answers that came within 0.5 s goes on at once, and only what was flushed in a longer silence is decoded again. Below 64 MB nothing is spilled any more.

**Cost.** One more session, and up to 0.1 s of lag. Each silence, as in a long pause of capture, costs one rereading. Over a link with a round trip of 0.2 s or more, every answer counts as late.
[A revert that takes under 0.5 s](a-revert-can-splice-the-replication-stream.md) passes unnoticed meanwhile.

**Test.** `SplicedStreamTest.rowsThatTheSourceDecodesOtherwiseAreReadAgain`. In one run of the finder's case, commits were now 2.5 to 7.6 s late while the batch was written, 0.1 s while it idled, and 0.6 s at its commit, and nothing was spilled. That is as before the second decoding.
