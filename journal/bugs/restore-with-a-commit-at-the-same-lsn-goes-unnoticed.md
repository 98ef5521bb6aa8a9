# A restore of the source can go unnoticed

Open. Wrong answer.

**How it showed.** The data directory is lost, the source is restored with its clock, and its new WAL has a commit that ends at the LSN of
the replica's last. The replica follows, with rows that the source never had. The same holds if a TCP connection survives a restore.

**Cause.** The copies know their last commit only by its LSN and time, and the stream has no checksum.

**What was tried.** Nothing yet. The plan: keep a digest of the last commit's rows on each copy.

**How to avoid it.** Run `tidemark verify` after any restore of the source, and connect to it with TLS.

**Test.** `restore_with_a_commit_at_the_same_lsn_goes_unnoticed` in [it/known-issues](../../it/known-issues), expected to fail.
