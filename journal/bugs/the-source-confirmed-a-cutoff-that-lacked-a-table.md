# `tidemark_cutoff.create()` confirmed a cut-off that lacked a table

Fixed. Lost data.

**Found by.** An independent test of clients.

**How it showed.** The transaction that closes the day ran `CREATE TABLE AS`, `ADD PRIMARY KEY` and `tidemark_cutoff.create()`. At that cut-off the table gave 55000, and only an export that excluded it succeeded. The same held for `cutoff create --no-wait`.

**Cause.** The table needs a resync, whose snapshot is later than the cut-off. The source did not know that.

**Fix.** The function refuses with 55000, and names the table. It goes by two sequences, which no snapshot hides (`owed-resyncs.sql`).
Capture keeps one closed table in `resyncing`, and takes it out just before it reopens that. For the time until capture has read a commit, the triggers put the new file into `lost_rows` after `CREATE TABLE AS`, a rewrite or a first primary key, if the table has rows.
A rollback or a drop takes that file away, so the note then means nothing. A transaction also lists its own such tables in a setting: an independent test had got past the first version, by dropping the one table that the note named. Capture corrects both notes every second. A table that needs an operator and was never replicated is not counted.
[Some cut-offs still get past it](a-cutoff-in-a-transaction-lacks-a-table-in-its-resync.md).

**What was considered, and not built.** Keeping the table: logical decoding sends no row of `CREATE TABLE AS`, since the table cannot be published before it exists. The function would have to write the rows into the WAL, and a later snapshot cannot show what was deleted meanwhile.
A mark for each table, as a type or function, would be DDL inside the user's DDL, and its drop would resync every table with a `regtype` column. An advisory lock of capture's would end with Tidemark, and anyone could take it.

**Cost.** A closing transaction fails while any replicated table awaits its resync, also one that it does not care about. Capture runs two more small queries a second on the source.

**Test.** `CutoffsTest.theSourceRefusesACutoffThatWouldLackATable`
