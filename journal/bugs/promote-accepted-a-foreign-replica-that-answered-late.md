# `promote --source-lost` accepted another replicator's replica if that answered late

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The file named a replica that did not belong to the data directory, and that server hung for over 5 s. The command
went on with it, where it should have refused.

**Cause.** The check that they belong together skips a server that does not answer in time, and nothing asked again.

**Fix.** The promotion compares the replicator's id once more, in the sessions in which it will fence the copies.

**Cost.** None.

**Test.** `MismatchTest.aClusterFileWithAnotherSourceOrAnotherReplica`
