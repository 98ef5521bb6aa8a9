# A keyless table is a bag of rows, indexed by their text

## The problem
pgbench's own history table has no key, and neither have most logs. With `REPLICA IDENTITY FULL` the source sends the whole old
row, but the replica must still find it: among duplicates, with NULLs, in columns such as `json` and `point` that have no `=`, and
without taking `1.0` for `1.00`. A deferrable key is the same case, since several rows can hold it within a transaction.

## Finding the row
CPU time for each row, on 500,000 rows like pgbench's history, PostgreSQL 18, one run on a busy machine:

| Index | Insert | Find |
|---|---|---|
| None | 0.8 µs | 389,000 µs |
| A key, for comparison | 2.2 µs | |
| `hash_record_extended` of the columns | 6.7 µs | |
| A hash of the row's text | 6.6 µs | |
| The same, in a function that fixes `DateStyle` and the like. **Chosen** | 9.7 µs | 8 µs |

The record hash needs a hash operator class for every column, and was no cheaper. Without the fixed settings, after a `REINDEX` from a
session in another time zone the index would find no row; `ValuesTest` tries exactly that. A digest computed by Tidemark and stored in a column
was not tried: every `ADD COLUMN` would have to rewrite it. The replica converts both sides of the comparison to text itself, so it does not matter
how the source's version prints the values.

## Which of the duplicates
It does not matter which. An update is a delete and an insert, and at each LSN a reader sees as many rows as were inserted by then, less those deleted,
however the two were paired (`KeylessBatchTest`). That requires identical rows to be on the same channel. Hashing whole rows would spread
a table over channels, but a new column would then move every row, and a head could not prune shards by that hash. So a keyless table has one channel and one
shard. To get more, partition it or give it a key.

## Never failing the source
Changing a table's replica identity takes an exclusive lock. Taking several in one transaction could deadlock with the application, and PostgreSQL might
choose the application as the victim. So each table gets a transaction of its own, which waits 200 ms at most for the lock.

The table's former replica identity is recorded in the comment on an empty type. A table of our own would have been picked up by other people's
`FOR ALL TABLES` publications, and stopped their subscribers. When one of two replicators on a source is removed, the record passes to the one that stays.

## What is left
On PostgreSQL 18, a replica identity that includes a virtual generated column cannot be published, and `FULL` includes every column. Tidemark refuses such a table.

## The exact rules

The manual has the main cases. These are the finer ones.

**Replica identities.** Updates of a published table fail unless it has one. So Tidemark sets `FULL` on keyless tables, until they get a
primary key, and `DEFAULT` on keyed ones that had `NOTHING`. At the first start that takes an exclusive lock for a moment, one table at a time. Tidemark
queues for that lock only behind transactions that have just begun, for 200 ms at most; a table that stays busy is closed until it is free.
`FULL` makes the source write the whole old row of each update and delete into the WAL. The old identity is noted in the comment on the table's
array type, and `destroy` gives it back unless another publication has come to need the new one.

A key whose index tells apart values that are equal to its column counts as none. So does one with a column of a composite or row type, since `ALTER TYPE` can leave it with duplicates. Both do serve as a key where a publication has a column list for the table, or in a table with a virtual column. Before PostgreSQL 18, a key with a stored generated column counts as none.
