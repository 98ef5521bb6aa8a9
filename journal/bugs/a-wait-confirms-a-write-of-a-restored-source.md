# A wait confirmed a write of a restored source

Fixed. Wrong answer.

**Found by.** An independent test of clients under faults. An independent test of the operator's tools then broke the first fix in two ways.

**How it showed.** The source returned with an old disk. An application committed there, and waited for `pg_current_wal_insert_lsn()` as documented. `tidemark.wait_for_lsn` and `wait --lsn` succeeded at once, and the next read had the old balance.

**Cause.** Both only compared numbers, and the replica had passed that LSN in the lost history. An LSN does not say which history it is from.

**What failed.** The first fix let a wait fail while the status said that capture refuses the source. That missed the time before capture had looked, a stopped Tidemark, a source that was restored from a dump, and a refusal that a restart or a lost connection had replaced.

**Fix.** A wait that has reached its LSN notifies the gate, which listens on the session that posts the status. The gate then asks the source whether it is in the run that capture has accepted, and has all the WAL that the server has published (`SourceVouching`).
Only then does it confirm the waits that had begun before. Transaction ids put the two in order, so no clock counts. A refusal in the status still ends a wait at once, with 40001.
Having the status carry that word was rejected: every wait would take a second or two.

A revert with memory leaves the source in the same run. Until capture has refused it, only the end of its WAL tells: a wait is confirmed wrongly if the new history overtakes the replica between the write and the wait.

**Cost.** Each wait takes a transaction id, three round trips from the gate to the replica and one to the source. None succeeds while Tidemark is stopped, or the gate is cut off from the site or the source, even for an LSN of the right history.

**Test.** `SourceRestoreTest.aSourceThatIsRestoredFromAnImageStopsIt`.
