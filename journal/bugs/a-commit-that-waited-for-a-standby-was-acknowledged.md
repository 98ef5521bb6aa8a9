# A commit that waited for a named standby was acknowledged once the setting matched capture

Fixed. Lost data.

**How it showed.** The synchronous standby died, and commits waited. Then `synchronous_standby_names` became `'*'`, as a failover manager sets it when no standby is left.
Capture had confirmed those commits already, so its next reply had them acknowledged, before it [stopped](capture-stood-in-for-a-synchronous-standby.md).

**Cause.** Only commits made after the change were kept from being confirmed.

**Fix.** While the setting is not empty, capture confirms WAL only once no transaction that had begun when it was written waits for a standby. The installed function
`waits_for_standby` tells that to a plain role too. An installer that is no superuser needs `pg_read_all_stats` to see it, or [the bug is back](waiting-commit-that-cannot-be-seen-is-acknowledged.md).

**Cost.** A source with synchronous standbys keeps a second more of WAL, and all WAL since a commit that still waits. The installed SQL changed.

**Test.** `UnfitSourceTest.aCommitThatWaitsForANamedStandbyIsNotConfirmed`
