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

The record hash needs a hash operator class for every column, and was no cheaper. Without the fixed settings, a `REINDEX` from a
session in another time zone would lose every row; `ValuesTest` does just that. A digest made by Tidemark and stored in a column
was not tried: every `ADD COLUMN` would have to rewrite it. The replica spells both sides of the comparison, so it does not matter
how the source's version spelled them.

## Which of the duplicates
Any. An update is a delete and an insert, and at each LSN a reader sees as many rows as were inserted by then, less those deleted,
however the two were paired (`KeylessBatchTest`). That needs rows that are alike to share a channel. Hashing whole rows would spread
them, but a new column would then move every row, and a head could not prune by it. So a keyless table has one channel and one
shard. Partitioning it, or a key, gives it more.

## Never failing the source
Changing an identity takes an exclusive lock. Several in one transaction could deadlock with the application, and PostgreSQL might
choose the application as the victim. So each table gets a transaction of its own, and waits 200 ms at most.

The old identity is noted in the comment on an empty type. A table of our own would have been picked up by other people's
`FOR ALL TABLES` publications, and stopped their subscribers. With two replicators on one source, the note passes to the one that stays.

## What is left
On 18, no identity can be published that has a virtual column, and `FULL` has them all. Such a table is refused.
