# A compressed TimescaleDB table answered with a third of its rows, and `verify` passed

Fixed. Wrong answer.

**How it showed.** 1,440 of 4,320 rows, with two of three chunks compressed before the start. With later compression, deleted rows stayed.

**Cause.** The extension moves rows to a table that is no child of the hypertable, and gives them back through a scan of its own. The sync, the WAL and `verify` saw only each chunk's heap.

**Fix.** Three signs make a table unsupported, since no one sign covers every extension:
- another access method than `heap`, which the event trigger sees;
- an entry in TimescaleDB's list of hypertables with compression, or in Citus's list of tables. Capture reads those every second, and also
  before it passes on a commit that has changed the catalogs, as compressing does. With the first alone, a `DELETE` just after the compression showed in part;
- for any other extension, a plan for `SELECT FROM ONLY` the table that is a custom or foreign scan. That is checked whenever the table is copied or verified.

**Cost.** One query for each comparison, and with any extension installed, an `EXPLAIN` for each piece that is read.

**Test.** `RowsElsewhereTest.soDoesOneWhoseRowsAnExtensionKeeps`, with stand-ins. The third sign needs a library, so the suite lacks it. TimescaleDB 2.33 was tried by hand; Citus was not.
