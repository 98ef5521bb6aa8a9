# A commit that waited for a named standby was acknowledged once the setting matched capture

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The synchronous standby died, and commits waited. Then `synchronous_standby_names` became `'*'`, as a failover manager sets it when no standby is left.
Capture had confirmed those commits already, so its next reply had them acknowledged, before it [stopped](capture-stood-in-for-a-synchronous-standby.md).

**Cause.** Only commits made after the change were kept from being confirmed.

**Fix.** While the setting is not empty, capture confirms WAL only once every transaction that was open when it was written has ended. At first it
looked only for those that wait, which [not every role can see](waiting-commit-that-cannot-be-seen-is-acknowledged.md).

**Cost.** A source with synchronous standbys keeps a second more of WAL, and all WAL since a commit that still waits.

**Test.** `UnfitSourceTest.aCommitThatWaitsForANamedStandbyIsNotConfirmed`
