# The status gave a kept copy the LSN of another site

Fixed. Status.

**Found by.** A tester of the fix for [second-site-was-overwritten-from-a-restored-one](second-site-was-overwritten-from-a-restored-one.md).

**How it showed.** A copy that was left as it is, since it holds WAL that the source has lost, had the first site's `consistent_lsn` in the status.

**Cause.** A rebuild sets the gate's record of the copy to where it will start, so that the queues are kept from there. The status showed that record, also when the rebuild was refused.

**Fix.** The status shows the LSN that the gate last found on the copy.

**Cost.** That is `0/0` for a copy that is empty or of earlier queues, until it has been built. Its `lag_ms` still counts from where the rebuild starts.

**Test.** `RestoredMainSiteTest.aSecondSiteThatWasAwayKeepsItUntilTheOperatorAsks`
