# A promotion left out a partitioned table unasked

Fixed. Lost data.

**Symptom.** The first release died after a partition was created, and before its next reading of the definitions. This release's
`promote --source-lost` upgraded the replica, made the partitions ordinary tables, left out their parent, and exited with 0.
The first release's `promote` would have attached them, and could no longer open the replica.

**Cause.** Format 5 has the bounds of new partitions in its catalog, and format 6 in the reports of DDL, so the code that read them from the catalog is gone.
A parent with an unknown partition was only a line in the report. That also held in format 6, after DDL that could not be printed.

**Fix.** `UnknownPartitions` refuses before the upgrade, and names the older release's `promote`. It refuses again before the fence, in any format,
until the parent is named with `--without-table`.

**Cost.** The queues cannot be read without the upgrade. If the partition is only there, the refusal comes too late for the older release.
No row is lost then, but the operator has to make the parent and attach the partitions.

**Test.** `UpgradeObstaclesTest.aParentWithAnUnknownPartitionIsNotLeftOutUnasked`.
