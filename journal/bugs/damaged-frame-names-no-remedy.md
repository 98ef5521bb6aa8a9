# A damaged frame in the only queue stopped its channel, and no remedy was named

Fixed. Status.

**Found by.** The review of the code at format 6.

**How it showed.** The status said only "Entry digest does not match", though the source still had the WAL.

**Cause.** The error had no hint.

**Fix.** A frame that fails its checksum on every bookie is reported as damaged, by a worker and by a capture that takes the queue over. The hint is
to remove the data directories if the queues are not replicated, and else `tidemark resync --all`.

**Cost.** None.

**Test.** `QueueWriterTest.aFrameThatIsDamagedOnTheOnlyBookieNamesTheRemedy`
