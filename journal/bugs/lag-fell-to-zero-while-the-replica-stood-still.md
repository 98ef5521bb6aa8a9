# The lag fell to zero while the replica stood still

Fixed. Status.

**Found by.** The promise check.

**How it showed.** In the timetable `operations` of `it/promise-check`, capture had stood still for 6 s, and the status said so. Then it said
`following`, "0 ms behind", at the same LSN, and `/readyz?lag=2s` gave 200 for almost 3 s.

**Cause.** If the source's flushed WAL ended on a page's boundary, the gate took 1 MB off it, since the last record may be torn. While the replica
lacked less than that, such a reading passed for proof that the source had nothing more.

**Fix.** `FlushedWal` never goes below the flush position before, since a further flush completes the record that was torn. If a torn record stays for
two readings, the gate commits an empty transaction, which has the source flush it. So the doubt lasts two or three seconds at most.

**Cost.** One transaction id and one commit record on the source, each time that its WAL stands still with a torn record.

**Test.** `ObservedHealthTest.aCommitJustBelowATornRecordIsKnownToBeDue`, `FlushedWalTest`
