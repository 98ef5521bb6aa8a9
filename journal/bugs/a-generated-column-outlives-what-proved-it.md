# A generated column outlives a change to the source's files that no version shows

Open. Wrong answer.

**How it shows.** A word is added to the source's `english.stop`, and a row is written. A column of `to_tsvector('english', ...)` that the replica computes then has another value than on the source.
[An edit](edited-stop-words-went-unnoticed.md) closes the table, [also if it is undone](an-undone-edit-of-stop-words-went-unnoticed.md), but only after a second or so, and not if Tidemark is no superuser.
A table would also stay open after an edit of a stemmer, or of locale files, that leaves every version as it is, and after one that is undone within ten minutes of installing PostgreSQL.

**Why it is open.** It concerns the columns whose values the source does not send: stored ones before PostgreSQL 18, and virtual ones.
1. Take two sessions of the source, one that read the file before the edit and one after. A session keeps what it has read, so both can be open at once.
2. Either inserts the same row. The stored value differs by which one did. Logical decoding gives the same bytes in both cases, and every catalog is the same.
3. So, unless it may look at the file, Tidemark has the same input for two different right answers. Reading the row back finds a later version, or none, and a probe of the function runs in a third session.

PostgreSQL itself is no better off. The function is declared immutable, so the edit also leaves the source's own index on that expression at odds with its table,
and a subscriber differs in the same way. Only refusing every generated column of text would end it, for an edit that PostgreSQL does not support under stored values.
The physical WAL has the stored values; a virtual column has none.

**Checked.** Tried against it: a probe cannot know which word was added; the file's digest and times need a superuser;
and `REPLICA IDENTITY FULL` sends no generated value either. It holds for virtual columns, and for stored ones only while the input is what `pgoutput` sends: a decoder that takes
their values from the physical WAL would end that half. That was not built: every row that a walsender decodes, as after a handover, would close the table.

**The rest** is fixed: all that has a version or a catalog row is compared [on the source](a-generated-column-outlived-a-change-on-the-source.md), and on the
replica [with each write](a-generated-column-outlived-a-change-on-the-replica.md) and [after each restart](a-virtual-column-outlived-an-upgrade-of-the-replica.md).

**How to avoid it.** Make the same edit on the replica, and run `tidemark resync` for the tables with generated columns. `verify` finds the differences.

**Test.** `stop_words_change_on_the_source` in [it/known-issues](../../it/known-issues), expected to fail.
