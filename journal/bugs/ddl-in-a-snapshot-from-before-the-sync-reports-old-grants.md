# DDL in a snapshot from before the sync reported the grants of that time

Fixed. Security.

**Found by.** `OldSnapshotsTest`, in a full run, once it read as an ordinary role.

**How it showed.** A `REPEATABLE READ` transaction began, a table's grants changed, Tidemark was installed, and the transaction then altered that table. Until the next reading, about a second later, the replica had the old grants.
A snapshot from after the sync did the same to a change that a reading had had before the report.

**Cause.** A report is made in its transaction's snapshot. What it has missed is done again from the other reports, but a change from before the installation has none, and one that the reading has leaves no edit.

**Fix.** If such a snapshot may have missed a change that cannot be done again, and shows other grants, policies, owners or code than the reading, the object counts as not printed (`DefinitionReplay.inConflict`). It then has no readers until the next reading.
Filtering the report by `has_table_privilege()` was rejected, since nothing shows it a later policy.

**Cost.** That second without readers, also where the transaction made the change itself. It needs other DDL on the same object, or [a snapshot from before the installation](a-deployment-in-repeatable-read-ran-the-old-function.md).

**Test.** `OldSnapshotsTest.ddlInAnOldSnapshotDoesNotBringBackARevokedGrant`.
