# A table with a virtual column stayed closed if its key had another equality than its column

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The replica identity was an index with `text_pattern_ops` on a `citext` column, and had both `a` and `A`. The table closed with a duplicate key,
and so did each resync. Other tables went on. By reading, the same held for a table that a publication has with a column list.

**Cause.** Such an index is normally no key, and the table gets `REPLICA IDENTITY FULL`. Beside a virtual column or a column list, PostgreSQL would then refuse
updates, so the index is relied on (`is-unreliable-key.sql`).

**Fix.** The string columns of such a key are compared as `text COLLATE "C"` on the replica, which tells apart all that any index can (`describe.sql`, `IndexLayout`).
A change to or from such a key resyncs the table.

**Cost.** Such a table has a second pair of indexes, for readers. A key's JSON can have that type.
[What is left](key-with-a-users-operator-class-beside-a-virtual-column.md) concerns other types than strings.

**Test.** `GeneratedColumnsTest.besideAVirtualColumnAKeyMayTellApartWhatItsColumnDoesNot`.
