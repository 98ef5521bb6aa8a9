# One reader held up a schema change for twice `apply.evict-after`

Fixed. Stall.

**Found by.** The promise check.

**How it showed.** In the timetable `one-machine` of `it/promise-check`, the consistent LSN twice stood still for 10 s while a shard had one copy
left. With a head and one copy, one open transaction that had read a table delayed its `ALTER TABLE`, and all tables, by 12 s.

**Cause.** Copy and head each had a `ReaderEviction` with a clock of its own. The head's started only once a copy of each shard had made the change,
and ending the reader's session on the copy leaves its locks on the head.

**Fix.** The gate notes when a copy that is read first reports that a schema change holds it up (`HeldSchemaChange`), and the head's limit counts from
then.

**Cost.** After a schema change that was slow on a copy, for whatever reason, a reader in its way on the head gets less time, but at least one try of
0.4 s.

**Test.** `ReaderEvictionTest`, `HeldSchemaChangeTest`
