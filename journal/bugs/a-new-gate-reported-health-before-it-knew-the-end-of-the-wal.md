# A new gate reported health before it knew where the source's WAL ends

Fixed. Status.

**Found by.** The promise check, promise 48, once.

**How it showed.** `run` came back with an empty disk. Three answers in its first second reported health, at a true lag of nearly 5 s.

**Cause.** The first guess was that the gate had not yet asked the source. That is a gap, since a commit's age rests on two clocks. But with equal clocks the age was 5 s, which is never `following`.
The likely cause, found by reading: a flush position at the end of a page may be inside a record. With no earlier position to go by, `FlushedWal` took the end to be 1 MB below it.
A site that was less than 1 MB behind had then "caught up", until the next reading a second later. That fits both the one second and the lag at that load. The original run was not repeated.

**Fix.** Such a first reading no longer counts as an end of the WAL, unless the source says that nothing is unflushed. And an age below 2 s counts only once the source has given an end. Until then the lag is unknown.

**Cost.** A gate that has never reached the source reports `waiting`, also while capture does reach it.

**Test.** `ObservedHealthTest.aCommitJustBelowATornRecordIsKnownToBeDue` for the reading, `FlushedWalTest` and `LagEstimatorTest`.
