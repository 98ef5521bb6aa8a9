# Copying a table again without waiting for unrelated transactions

## The problem
A closed table used to be [resynced](resync.md) from the snapshot of a temporary slot, because only a slot gives a snapshot together with its
LSN. Creating a slot waits for every open transaction on the server, so one `BEGIN; SELECT txid_current()` in `template1` kept a table
closed for as long as it lasted. All closed tables shared that snapshot, and it stayed open until the replica had the rows: with the replica
stopped, `CREATE INDEX CONCURRENTLY` hung on the source.

## Options
Only the last was built.

| Option | Why not |
|---|---|
| Lock the table in `SHARE` mode, and take the LSN under the lock | Writers queue behind that lock, and behind the wait for it |
| An ordinary snapshot, and the WAL's end just before or after it | A transaction becomes visible some time after its commit is in the WAL: with a synchronous standby, a whole round trip later. No LSN separates the transactions that a snapshot sees from those that it does not |
| Let capture drop what the snapshot sees | Capture reads some of those commits before the snapshot exists, and its successor would not know the snapshot |
| **Parts carry their transaction id, and the logical message that opens the table carries the snapshot** | Chosen. It costs 4 bytes in each part |

Two transactions that touch the same row become visible in the order of their commits, since the second waits for the first to become visible. So
it is correct to replay, in WAL order, the transactions that the snapshot does not see, even though those that it sees are not a prefix of the WAL.

One wait remains. A resync begins with a logical message that holds a *token*. Until then capture drops the closed table's changes, including those of transactions that are still open. The
snapshot must see these, so the resync waits for every transaction that held a write lock on that table when the token was committed. It watches them in `pg_locks`.

## One table's trouble
Each table's resync is a state machine (`TableResync`) that never blocks. Two threads read rows: one for tables up to 8 MB, one for the rest.
A table gets its token only shortly before it is read, since its changes pile up on the replica from then on. A persistent failure is written to
Tidemark's catalog, which is how the `resync` command learns the reason, and cancels the token.

A resync releases its snapshot when the replica has been late for 2 s and a statement on the source is waiting for that snapshot, or when capture accepts no
piece for 30 s. We decided against yielding to every `CREATE INDEX CONCURRENTLY`: a nightly reindex could then keep a large table closed permanently.

## Measured
One run, with both servers (PostgreSQL 15, no fsync) and Tidemark on 3 cores of a busy machine, and 200 tables of one row. One table took 398
to 608 ms from its token to the message that opens it. `resync` of all 200 at once took 26.9 s; each table costs two transactions with barriers.
With the replica killed in the middle of a resync, a `CREATE INDEX CONCURRENTLY` that began a second later took 0.9 s.

## Wrong guesses
- That a transaction keeps its identity in `pg_locks`. `PREPARE TRANSACTION` moves its locks to another entry, so when a writer that the resync is waiting for
  disappears, the resync waits for the table's prepared transactions instead.
- That unused fragments of large values can be deleted whenever a table opens. That was true only while tables were resynced one after another.

## Still open
The initial sync, and the rebuilding of a copy from the source, still take their snapshot from a slot. They release it once the rows are read,
and the source ends it 60 s after Tidemark's process has stopped, but a replica that hangs in the middle of the load keeps it open.
