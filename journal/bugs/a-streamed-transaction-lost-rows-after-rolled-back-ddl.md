# A streamed transaction lost rows after DDL that was rolled back

Fixed. Lost data.

**Found by.** An independent test of the core, on PostgreSQL 15, 16 and 18.

**How it showed.** Under the walsender, one transaction tried `ALTER TABLE postings SET UNLOGGED` in an `EXCEPTION` block, made a temporary table, and inserted postings with their holds.
In a savepoint it then wrote over 4 MB, dropped `postings`, and rolled that back. After the commit the replica had the holds without their postings, for good. Only `verify` saw it.

**Cause.** It is in PostgreSQL, and was inferred from the variants that pass. A walsender keeps the command id with which a rolled-back savepoint deleted a row of the catalogs, here the table's in `pg_publication_rel`.
Once the drop has set that row's `xmax` again, the old id counts until the walsender comes to the drop's own. In the blocks that it streams before, the table seems unpublished. A decoding at the commit has all the ids, and is right [unless the catalog was vacuumed meanwhile](a-vacuum-between-two-tries-of-ddl-stops-the-walsender.md).

**Fix.** [No walsender streams any more](../no-streaming.md). The rest of this entry is about the first fix, which that has replaced.

`StreamDoubts` picks the streamed transactions in which that can have happened: the commit record has room for an invalidation message, a savepoint's rollback was sent, or the transaction began before the stream.
Such a commit waits until `SecondDecoding` has decoded it again without streaming, now also in a backlog and with `track_commit_timestamp`.
If the digests differ, or the source has no slot for that, a new walsender [reads it without streaming](retried-ddl-stopped-the-walsender.md).

**What failed.** A retry after an error does not help, since none comes. The second decoding did see the difference where it ran, but its new walsender took the same WAL for a backlog, which was not compared.

**Not chosen.**
- Never streaming would hold up every table for each batch, and so would checking every streamed transaction.
- Rereading each doubted transaction unchecked would end capture's attempt, and with it any resync, at every `TRUNCATE` with a large load.
- The first savepoint cannot be looked for: one that ends before the first block leaves nothing in the stream.

**[What remained](an-undoubted-streamed-transaction-can-lose-rows.md).** A transaction is not doubted if the only change of the catalogs that it commits sends no invalidation, as with a large object, and if both savepoints are rolled back without
PostgreSQL saying so, although a block was streamed while the second was open.

**Cost.** With `track_commit_timestamp` or in a backlog, a large transaction with DDL, a `TRUNCATE`, a temporary table or a rolled-back savepoint is now decoded twice, on a temporary slot, and later commits wait for that. For 5 million short rows the commit showed after 51 s in place of 0.7 s, in one run on four cores of a machine with a load average of 300.
Savepoints that are kept cost that too, until their share of the commit record was counted. Nested ones without rows of their own still can.
With `track_commit_timestamp`, capture now also hashes streamed rows, which was not measured.

**Test.** `RetriedDdlTest`
