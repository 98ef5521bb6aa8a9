# A very short restore of the source can go unnoticed if its commits have the same LSNs and times

Open. Wrong answer.

**How it showed.** The source is restored to an image that lacks only the last few seconds of WAL, or 64 kB if it is idle. Its new WAL has a commit that ends where the
lost one did, and the clock gives it the same microsecond, or lies before the previous commit both times. The replica follows, with rows that the source no longer has.
By reading, so it does if a TCP connection survives a restore, or if the data directory is lost and the last commit that was read changed no row of the replica.

**Cause.** The source's limit on reading lies that far ahead of capture. Within it, commits are known only by their LSNs and times.

**What was tried.** [The limit](restored-source-with-an-early-clock-commits-below-the-consistent-lsn.md) and [exact times](restore-with-a-commit-at-the-same-lsn-goes-unnoticed.md)
were built, and leave this. A limit with no margin would be exact, but puts a synchronous commit on the source before every flush of frames. A digest of each commit's rows would have to travel
with every watermark, and be the same however the commit was decoded. Neither was built.

**How to avoid it.** Run `tidemark verify` after any restore of the source, and connect to it with TLS.

**Test.** `short_restore_with_the_same_commit_times_goes_unnoticed` in [it/known-issues](../../it/known-issues), expected to fail.
