# A left-out table's list of changes lacked a `TRUNCATE`, and the rows after it

Fixed. Lost data.

**Found by.** A tester of the fix for [a left-out table's changes](promotion-leaves-out-a-table-that-the-wal-cannot-restore.md).

**How it showed.** One transaction truncated a table of more than 8 MB, loaded it, and altered it in a way that closed it. The source was lost before the resync ended. The list had only what came after the `ALTER`.

**Cause.** The truncation gave the table new storage, and the closing set that aside too. Only the storage of the last whole rows was kept, and listed.

**Fix.** Storage that a truncation makes says so in its comment. If that is above a closed table's last whole rows, the sweep spares it, and the promotion lists the `TRUNCATE` and its rows.
A copy that was built from its peer since has only the whole rows and the changes after the closing, as before.

**Cost.** One more statement for such a truncation, and the disk for those rows until the table opens.

**Test.** None any more: the list of changes was removed when [sites began to wait by default](../waiting-by-default.md).
