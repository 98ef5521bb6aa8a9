# Copying a table again without waiting for unrelated transactions

## The problem
A closed table was [copied again](resync.md) from the snapshot of a temporary slot, because only a slot gives a snapshot together with its
LSN. Making a slot waits for every open transaction of the server, so one `BEGIN; SELECT txid_current()` in `template1` kept a table
closed for as long as it lasted. All closed tables shared that snapshot, and it stayed open until the replica had the rows: with the replica
stopped, `CREATE INDEX CONCURRENTLY` hung on the source.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Lock the table in `SHARE` mode, and take the LSN under the lock | Writers queue behind that lock, and behind the wait for it |
| An ordinary snapshot, and the WAL's end just before or after it | A transaction becomes visible after its commit is in the WAL, by a whole round trip with a synchronous standby. No LSN divides the seen from the unseen |
| Let capture drop what the snapshot sees | Capture reads some of those commits before the snapshot exists, and its successor would not know the snapshot |
| **Parts carry their transaction id, and the notice that opens the table carries the snapshot** | Chosen. It costs 4 bytes in each part |

Two transactions that touch the same row are seen in the order of their commits, since the second waits for the first to become visible. So
replaying the unseen ones in the WAL's order is right, although the seen ones are no prefix of the WAL.

One wait remains. Capture drops the changes of a closed table until its token is set, also those of transactions that are still open. The
snapshot must see these, so it waits for whoever held a write lock on that table when the token was committed. That is watched in `pg_locks`.

## One table's trouble
Each table is a state machine (`TableResync`) that never blocks, and two threads read rows: one for tables up to 8 MB, one for the rest.
A table gets its token only when its turn is near, since its changes pile up on the replica from then on. A lasting failure is written to
the catalog, which is how `resync` learns the reason, and takes the token away again.

The transfer gives its snapshot up when the replica has been late for 2 s and a statement on the source waits for it, or when capture takes no
piece for 30 s. Giving way to every `CREATE INDEX CONCURRENTLY` was rejected: a nightly reindex could then keep a large table closed for good.

## Measured
One run, with both servers (PostgreSQL 15, no fsync) and Tidemark on 3 cores of a busy machine, and 200 tables of one row. One table took 398
to 608 ms from its token to its opening notice. `resync` of all 200 at once took 26.9 s; each table costs two transactions with barriers.
With the replica killed in the middle of a copy, a `CREATE INDEX CONCURRENTLY` that began a second later took 0.9 s.

## Wrong guesses
- That a transaction keeps its identity in `pg_locks`. `PREPARE TRANSACTION` moves its locks to another entry, so when an awaited writer
  vanishes, the table's prepared writers are awaited in its place.
- That unused fragments of large values can be deleted whenever a table opens. That held only while tables were copied one after another.

## Still open
A first copy, and the rebuilding of a copy from the source, still take their snapshot from a slot. They release it once the rows are read,
and the source ends it 60 s after Tidemark's process has stopped, but a replica that hangs in the middle of the load keeps it open.
