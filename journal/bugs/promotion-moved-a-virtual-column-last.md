# A promotion made a virtual column its table's last

Fixed. Wrong answer.

**Found by.** A review of what the documents admit and the known issues omit.

**How it showed.** `TABLE t` gave `(1, 2, 500)` on the source and the replica, and `(1, 500, 2)` after a promotion. An `INSERT` without a list of columns was affected alike.

**Cause.** The storage has no virtual columns, and `ALTER TABLE` adds a column only at the end.

**Fix.** A table that has a virtual column before a stored one is copied, within the replica, to a table with the source's order (`OrderedColumns`). That is committed before the promotion waits for old snapshots, to which the copy would look empty.
Other tables are not touched, and nothing is read from the source.

Two cheaper ways were rejected. Renumbering the columns in the catalog cannot work: a virtual column has a bit in each row's null bitmap, so the existing rows would be misread.
Keeping its place in the storage would spare new installations the copy. But the rows that format 5 has stored lack that place, so the copy is needed anyway, and there would be two mechanisms.

**Cost.** The promotion takes the time and the room to copy such a table and to build its indexes. No table takes writes until the copy is made.

**Test.** `ColumnOrderTest`
