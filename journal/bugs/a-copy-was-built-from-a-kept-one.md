# A copy was built from one that may hold a lost history

Fixed. Wrong answer.

**Found by.** A developer, while fixing [second-site-is-overwritten-if-the-restore-is-forgotten](second-site-is-overwritten-if-the-restore-is-forgotten.md).

**How it showed.** An empty copy was built from a peer that was being kept because it may hold WAL that the source has lost. If that peer had taken no frame since it was filled,
nothing told the new copy from one of the present history. The test changes the peer's stamp, and restores nothing.

**Cause.** A rebuild judged the copy that it overwrites, but not its peer. A copy without frames is judged by its stamp, and every rebuild gave it the latest attempt's.

**Fix.** `CopyRebuild.fromPeer` judges the peer's snapshot before it empties anything. The copy gets the peer's stamp, so a restore that is admitted later counts for both.

**Cost.** If the gate chooses a kept copy as the peer, the rebuild waits, and names that copy, until an operator gives it an empty database or runs `resync --all`.

**Test.** `RestoredMainSiteTest.noCopyIsBuiltFromAKeptOne`. No test shows the stamp alone.
