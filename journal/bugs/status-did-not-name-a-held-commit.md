# The status did not say that capture was holding a commit back

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** One commit waited for a synchronous standby that was down. The replica stood still, and neither the status nor the log said why.

**Cause.** Capture [holds a commit until it is visible](ddl-without-a-trigger-shows-half-a-transaction.md) on the source, and did not report that wait.

**Fix.** After ten seconds at one commit, a warning names its transaction and what to look for.

**Cost.** None.

**Test.** `UnfitSourceTest.theStatusNamesACommitThatWaitsForAStandby`
