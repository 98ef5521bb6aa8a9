# `resync` waited for ever for a renamed table that had failed

Fixed. Stop.

**Found by.** A test of another fix, which renamed a closed table.

**Cause.** A waiting site knows the table by its old name, and the status by the new one. The command matched the two by name, and so never saw the failure.

**Fix.** The status has each closed table's OID.

**Test.** `RealTablesFailoverTest.aSitePassesAClosedTable*`
