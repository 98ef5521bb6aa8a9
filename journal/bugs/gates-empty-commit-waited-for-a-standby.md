# The gate's empty commit waited for the source's synchronous standby

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** With the standby down, the question for the source's WAL position got no answer, and its session stayed behind on the source, waiting.

**Cause.** The [commit that ends a torn record](lag-fell-to-zero-while-the-replica-stood-still.md) waits like any other if its transaction has happened to
log a hint bit or to prune a page.

**Fix.** The session has `synchronous_commit = local`.

**Cost.** None.

**Test.** `ObservedHealthTest.aCommitJustBelowATornRecordIsKnownToBeDue`
