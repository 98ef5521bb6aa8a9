# A restore of the source went unnoticed if another commit had the same LSN

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** The data directory was lost, the source was restored with its clock, and its new WAL had a commit that ended at the LSN of
the replica's last. The replica followed, with rows that the source never had.

**Cause.** The copies knew only an upper bound of their last commit's time, since `MonotonicCommitClock` may have raised it.

**Fix.** That clock now gives a commit an even time if it is the commit's own, and an odd one if not. An even one has to be found exactly. Whatever the commits are,
a restore that loses more than a few seconds of WAL also shows in the [notes on the source](../../docs/operating/source.md#notes-on-the-source). [The rest was closed later](short-restore-with-the-same-commit-times-goes-unnoticed.md).

**Cost.** Times on the replica can be a microsecond earlier.

**Test.** `WalRereaderTest.anEarlierCommitAtTheLsnOfTheReplicasLastIsNotTakenForIt`.
