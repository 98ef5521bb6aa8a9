# `wait --lsn` took another replicator's replica for its own

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** With a file that named another replicator's replica, `wait --lsn` exited with 0 as soon as that one had passed the number.

**Cause.** Only `wait` without `--lsn` checked that the data directory, the replica and the source belong together.

**Fix.** It compares the data directory and the replica whenever it has a configuration. It still needs no source.

**Cost.** `wait --lsn` waits up to 5 s longer for a replica that hangs.

**Test.** `MismatchTest`
