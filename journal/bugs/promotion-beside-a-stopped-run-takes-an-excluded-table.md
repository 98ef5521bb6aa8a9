# `promote` beside a stopped `run` replicates a table that the file excludes

Fixed. Security.

**Found by.** An independent test of the latest fixes.

**How it showed.** The file got an `exclude` while `run` was stopped. The promotion's drain brought that table's rows to the replica.

**Cause.** The command runs the stopped node with the selection of its last run.

**Fix.** A planned promotion and its dry run refuse such a file, [as `resync --all` does](resync-of-all-copied-an-excluded-table.md). One that has begun goes on, and so does `--source-lost`: a lost source sends no table.

**Limits.** A file that itself lists the nodes [has another check](promotion-beside-stopped-nodes-takes-an-excluded-table.md).

**Cost.** `run` has to be started with the file once.

**Test.** `ReplicaRemainsTest.whatAPlainRoleOrAStoppedRunWouldGetWrongIsRefusedBeforeTheSourceStops`
