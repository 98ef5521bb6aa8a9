# Capture stood in for the source's synchronous standby

Fixed. Lost data.

**Found by.** Known at format 6.

**How it showed.** With `synchronous_standby_names = '*'` and the only standby down, the source went on acknowledging commits.

**Cause.** A logical walsender counts as a standby if its name matches, and capture has to report a flush LSN to move its slot.

**Fix.** `check-reading.sql` refuses a setting that matches capture, in `check` and at each poll of `SourceHealthWatch`, which ends the stream.
The setting can change between two polls, so capture confirms only WAL that had been written before the last poll began.
A commit that is made after the change is therefore never confirmed.

**Cost.** Replication stops while the setting matches. The source keeps up to a second more of WAL. While the watch is refused a session, as after a
change of password, it cannot look and does not hold the slot back; the status warns of that.

**Test.** `UnfitSourceTest.captureNeverAcknowledgesACommitInPlaceOfASynchronousStandby`
