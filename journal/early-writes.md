# A large transaction is written while it is open

## The problem
The chunks of the nightly batch reached the replica while it was open, but their rows were [written only after its commit](large-transactions.md).
That took 5.4 to 6.0 s from the generator, and 9 s from PostgreSQL with the physical decoder. A standby is 0.4 to 0.8 s behind.

**The roofline.** One connection writes a row in 11 µs, and 24 together need [5.6 s for five million](large-parts.md). So no tuning reaches 1 s: the
work has to be done during the 20 s in which the source does its own. That takes 2.7 cores. Left for the commit are the rows that capture still holds
(8 MB, about 40,000, so 40 ms on 12 channels) and three small transactions for each channel.

## The design
A chunk is staged as before. Whenever a channel has applied all that is committed, its next turn writes one *slice*, about a thousand staged changes,
with a *tag* in place of the commit LSN (`EarlyWriter`). Tags come in ranges, and a range is hidden until its commit LSN is reached. The commit
stores that LSN in the range's row. No row version is written again, and the collector forgets the range once no one can read below it.

- **A tag is negative in `_tm_from`, and above every LSN in `_tm_to`.** So every existing comparison lets such a version through: the view's floor, the
  index conditions and the collector. One more condition then decides, and looks the ranges up only when it meets a tag.
- **Every write first revokes the other uncommitted tags at its key.** If it takes a row from a live stream, that stream starts again from its staged chunks.
  So a stream that is live at its commit has had its rows to itself. The proof needs nothing of the source's locks.
- **A rollback kills the slices from the first with a change of that savepoint on.** They are revoked in idle turns, by the keys that each slice has saved.
- **A new capture's stream adopts the old one's rows** if a hash of the changes shows that it begins with them (`OrphanMatch`). Those that no one adopts
  within 30 s are revoked.
- **A shard's view gives each tag's LSN in its place,** so heads know nothing of tags.

### What is still staged until the commit
On each channel, all from the first chunk on that has one of these:

| | Why |
|---|---|
| DDL or `TRUNCATE` | It is a barrier, and cannot be revoked |
| A value that is sent in fragments; a key update that leaves a TOASTed value out | Fragments and moved rows are collected by LSN |
| A delete or update in a table without a key | Undo has no index by which to find the row again |
| A closed or quarantined table; one with a view that an upgrade could not replace | |
| A change that the server rejects | It may yet be rolled back, and must close no table |

Also the rest of a stream that has had 16 rollbacks of written rows, and whatever a channel has not got to. 

## Options
| | For | Against |
|---|---|---|
| Staging alone | Simple; an abort costs nothing | All rows are written while everyone waits |
| An open or prepared transaction on the replica | PostgreSQL hides and revokes | It is an old snapshot for as long as the batch runs, and the rows would still lack their LSN. Not built |
| A tag that is an odd LSN below the commit (the prototype) | One number for both bounds | No LSN above a tag may be published before the tag is stored, so capture, manifests and publishing all change. The floor and the collector must stay below it |
| Stamping the rows with their LSN afterwards | Views are as before, later | Twice the writes. Not built |
| **Tags outside the LSNs, given out by each worker** | Only workers and views change | A tagged row costs readers a little for good |

## Measured
One run each. The machine has 32 cores and was shared: its load is given, and the figures for staging are from quiet ones. So only the quiet run
compares p99.

| 5 million rows under the bank's load | Load | Worst lag | Staging alone | p99 while open |
|---|---|---|---|---|
| `scenario batch --variant commit` | 89 | **0.52 s**; 98.6% of the changes were written early | 5.4 to 6.0 s | 360 ms in the worst second |
| `bench --source postgres --set decoding=physical --batch 5000000` | 84 | **1.09 s**; the source's own commits had a p99 of 0.73 s | 8.7, 9.0 s | 660 ms |
| The same on the quiet machine, where it was open for 37 s | Quiet | **1.07 s**, at its end, when the source's own commits had a p99 of 0.83 s | 8.7, 9.0 s | 176 ms; 108 and 110 with staging |
| The same on `core` | 72 | 16.6 s. The replica was seconds behind throughout, and a channel that is behind writes nothing early | Not measured | 5.7 s |
| `core` at 5,000 transactions a second, with 2.5 million rows | 65 | 1.5 s, in one spike while it was open, perhaps at DDL. The channels kept up | Not measured | 1.3 s |
| The bank with the walsender's rows | 78 | 18.9 s, of which 15 s until it was queued | 26 to 46 s | 18 s |
| 1.5 million rows at 8,000 transactions a second, from the generator | 39 | **0.25 s** | 5.1 s on 8 cores | 83 ms over the run |

No run had a violation.

**What the view costs** ([the trial](experiments/early-writes/view-cost.sql): 500,000 rows, PostgreSQL 15, best of nine, on the busy machine). Its views lack the
guards, which cost the product's more than all of this, and have one table where the product's have two.

| | Before | Now | Now, if every row has a tag |
|---|---|---|---|
| A sum, ms | 32 | 41 | 53 |
| A prepared look-up, µs | 13 | 29 | 37 |
| A look-up that is planned, µs | 27 | 53 | 64 |
| The sum with 12 hidden ranges, in a slower minute | 54 | 66 | 63 |

We suspect that most of the look-up's cost is PostgreSQL finding an internal function by its name for each `is_among`, in a linear search. The operator
itself would need none, but would be tested after a reader's cheap conditions. That was not profiled.

**On a shard** nothing changes while a table has no range. While it has one, the head's floor no longer reaches undo's index, so a look-up of a busy key
reads all its retained versions. One more column of the foreign tables would mend that. It was not measured.

**Workers** probe two indexes more for each row of a table that has an uncommitted range on that channel.

## On 500 tables
On a quiet machine the batch cost `core` a worst lag of **34 s**, in two stalls. A smaller run on the busy one, with the replica's staged chunks counted each second, showed both.

- **11 s at the daily roll of the partitions.** Capture had the source decode the backlog again, to find the DDL's report, although [the physical decoder needs no such search](one-way.md#backlogs). That exemption asks for a commit
  at the head of the line. By our reading there was a keepalive, since the DDL had stopped the tellers. Such a look now gives up, and the keepalives are dropped.
- **23 s at the commit.** A channel that is behind writes nothing early. And the table of inserts has five channels, on which slices took turns with the ordinary commits.

A channel that has written 12 full slices in a row now writes two at once, and up to four, through the pipeline that a staged part uses. They commit in order. A slice that revokes anything ends the run, since it may kill a range.
Overlapping from the first slice on was not built: capture sends 8 MB at a time, so every channel would always take four connections, and commits would find none.

With both changes, in one quiet run: **worst lag 2.2 s**, p50 268 ms, and p99 1.3 s while the batch was open. The source needed 46 s for it, and its own commits had a p99 of 0.8 s; 26 of the 32 cores were busy.
The seconds above 1 s were those of DDL and of the commit, at which about a seventh of the chunks were still unwritten. The two changes were not measured apart.
Updates of `accounts` were waiting for a buffer's lock or for WAL in 44% of their samples, so fewer slices at once over all channels may well be quicker. That was not tried.

## Wrong guesses
- The prototype trusted the source's row locks. But [a rollback can be reported late](silent-rollbacks.md), after a commit on the same row, and a new capture
  sends chunks to a channel that is already past their transaction. The simulation catches that (`ROW_LOCKS_TRUSTED`).
- We expected the simulation to catch a stream that commits although a write has revoked one of its rows. It cannot: with a key, such a row was always rolled
  back anyway. Only without a key does a delete meet a live stream's rows, which are just like its own. `EarlyWritesTest` has that case.
- A channel that waited for a moved row had already added its revocation to the batch. That filled a small batch, and kept the sender out for ever.
- On a shard, the first form of the mapping had ordinary operators. The planner then tested a reader's `100 / v` first, on an uncommitted row.
- `verify` cannot be tested while a batch is open: its snapshot waits for the batch.
- Revoking an orphan at once, from its end, needs no clock. But a new capture takes seconds to start, and nothing would be left by then.

## Not done
A new capture [still decodes and queues the transaction again](bugs/large-transaction-is-decoded-again-after-a-failover.md). A stream is not adopted if it commits
with fewer changes in chunks than the orphan has, nor after a change of decoder, which is an abort to the workers.
A lost physical connection leads to such a change: the next stream begins with the walsender, and the physical decoder returns 0.2 to 0.4 s later (three runs).
If the walsender's stream has adopted the rows by then, they are revoked with it. The remedy would be to let a reconnection keep the physical decoder's head start.

An index that is created just after a rollback is built on rows that are yet to be revoked. If its expression fails on one, it is tried again every 2 s until they are gone.
Aborts, a killed capture, 50 million rows and readers were [measured later](batch-limits.md).

## The exact rules with row versions

The manual has the main cases. These are the finer ones.

A channel that falls behind does so on up to four connections. What has not been written by the commit
is written then, and the site waits for it. That includes all that follows one of these on a channel:

- DDL or `TRUNCATE` in the same transaction
- A very large value, or an update of a key that leaves a TOASTed value unchanged
- An update or delete in a table without a key
- A change to a closed table
