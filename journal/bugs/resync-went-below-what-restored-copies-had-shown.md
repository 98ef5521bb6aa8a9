# `resync --all` moved the consistent LSN backward if the replica was restored with the source

Fixed. Wrong answer.

**Found by.** A tester of the operator's tools.

**How it showed.** Readers had seen 0/60005F8. The source and the replica came back from older backups, while the data directory stayed intact. `resync --all` ended with "Done, as of 0/1AF79F8".

**Cause.** The LSN that the new snapshot must reach was taken from the copies alone.

**Fix.** The queues count too. The command asks the gate. Capture adds the queues' watermarks and its record in ZooKeeper to the request before it discards them, and a command that runs stopped nodes fails if the source is below that.
The request then stands, and the resync begins once the source's WAL has got there.

The status had named only the replica's trouble, with "Nothing to do". It now adds what keeps capture from the source.

**What it does not cover.** If the data directory has gone back too, [nothing knows the LSN](lsn-goes-back-when-everything-is-restored.md).

**Cost.** If the source has restarted too, a resync waits after a start until capture has opened the queues, or for 20 s if it cannot.

**Test.** `RestoredMainSiteTest.aResyncDoesNotGoBelowWhatTheQueuesHold`.
