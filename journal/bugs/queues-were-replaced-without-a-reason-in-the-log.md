# Queues could be replaced without a reason in the log

Fixed. Status.

**Found by.** The test suite, on a busy machine.

**How it showed.** `run` came back with an old disk, and rightly made new queues. But now and then its log said only "the queues are being replaced", and not that their data was older than the replica.

**Cause.** Capture discarded the queues, and then failed with the reason. The discard ends every role, and could end capture first.

**Fix.** The reason is logged before the discard, for all four reasons (`QueueReplacement`).

**Cost.** None.

**Test.** `UnreplicatedQueuesTest.anOldQueueIsReplaced...` met this race in one of six runs on a busy machine; no test forces it.
