# On a copy that was built from its peer, the list of a left-out table's changes had half of the closing transaction

Fixed. Lost data.

**Found by.** A developer, while fixing [the list of a table's changes](a-rejected-tables-changes-were-missing-from-its-list.md).

**How it showed.** A transaction changed a table and then rewrote it. A copy was built from its peer before the resync had ended, and the source and the peer were lost. The promotion's list lacked the rows that the transaction
had written before the rewrite, and its `TRUNCATE`. A row that it had updated was listed as deleted.

**Cause.** Those changes are row versions in the storage that was set aside. The new copy got only the versions that were current at the last whole LSN, and not the storage of a truncation.

**Fix.** It gets the later versions too, and that storage. No promotion rewinds those, so the list ends at the final LSN.

**Cost.** A build from a peer copies those rows too. A copy that is built from the source still has no earlier rows of a closed table.

**Test.** None any more: the list of changes was removed when [sites began to wait by default](../waiting-by-default.md).
