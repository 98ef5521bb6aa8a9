# An independent test of nightly work

It tests `CREATE TABLE AS`, rewrites, reloads, new keys, DDL inside large transactions and resyncs, from outside, on both layouts.
It ran on PostgreSQL 18, on a crowded machine, at `aa8184a99`. The fixes were checked at `5eee7d25c`.

**It found no wrong row, two leaks and one needless resync, all now fixed.**

## Method

[`nightly_readers.py`](../it/tables-check/nightly_readers.py) runs large transactions of random steps beside small writers: copies, swaps, rewrites, reloads,
backfills, new keys and partitions, with savepoints, aborts and two-phase commits. The tables have a key, none, or partitions, and have row security.
A ledger on the source judges each read: by a scan, by an index, and under an older snapshot. One reader is under a policy. Another has `pg_read_all_data`,
and tries the hidden storage. A run ends with equal rows and indexes, no leftovers, and `amcheck`. With `PLANT=1` it fails, as it must.

| Layout | Runs | Large transactions | Faults | Wrong rows |
|---|---|---|---|---|
| `tables` | 3 | 345 | Kills of the node, the server, a worker, the applier and capture; the leader's end; resyncs | 0 |
| `versions` | 3 | 259 | Kills of the node and the server; resyncs. No kill of capture was drawn | 0 |

[`nightly_shapes.py`](../it/tables-check/nightly_shapes.py) tries tables of odd shapes, and ends with a promotion. Over several runs, all its 16 cases ran on
real tables, and 10 on versions. None gave a wrong row. After a disaster, a domain that a composite type uses can't be validated, and `promote` says so.

## Findings

| | Finding | State |
|---|---|---|
| 1 | **A leak, on versions.** After `CREATE TABLE AS` and `ENABLE ROW LEVEL SECURITY` in one transaction, `pg_read_all_data` could read the storage between two barriers | Fixed by `6c7c617cf`, and run again |
| 2 | **A leak.** A new partition of an excluded parent, loaded by the transaction that made it, sent its rows to the queues and the replica's stage | Fixed by `bc1a269f0`, and run again |
| 3 | On real tables, a replica user's index that fails on a large reload's rows closes the table and resyncs it, while the site waits. Only the index should be put off | [Fixed later](bugs/a-users-index-caused-a-resync.md) |

On versions, `CREATE TABLE`, `INSERT` and `ENABLE ROW LEVEL SECURITY` had an older window, [since closed](bugs/storage-was-readable-before-its-row-security.md).
So that layout passed only with `WITHOUT=create_and_load,load_and_key`.

A first search for excluded rows read the servers' files, and was too weak, since values are compressed. The script now looks at the stage.

## Not tested

Shards, a loss of power, keepers, PostgreSQL 15 to 17, and full size. No case replaces an indexed function amid a reload, so it missed the wrong index
that a review found, and `bc7becba2` fixed.
