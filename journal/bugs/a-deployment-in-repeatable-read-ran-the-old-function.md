# A deployment in `REPEATABLE READ` showed its new rows with the old function

Fixed. Wrong answer.

**Found by.** An independent test of [the fix for old snapshots' grants](ddl-in-a-snapshot-from-before-the-sync-reports-old-grants.md), which had caused it.

**How it showed.** One transaction changed euros to cents, and replaced the function that reads them. Until the next reading, its owner and superusers got 10000 for 100, and others 42501. A cut-off of that commit refused the function for good.

**Cause.** With no DDL since the sync, any such snapshot counted as older than all reports. So the transaction's own change was taken for a conflict with the reading, and its report was dropped. That took the grants away, and left the old text.

**Fix.** The event trigger says whether its snapshot is from before the installation: it then does not see that trigger's own row. An object that really is in conflict loses its code too, until the next reading.

**Not covered.** By reading: a snapshot from between the installation and the slot's creation, which misses a change from that same moment. Its report is believed until the next reading.

**Cost.** One more look at `pg_event_trigger` for each report.

**Test.** `OldSnapshotsTest.aDeploymentInAnOldSnapshotArrivesWithItsCommit`.
