# Batches on real tables

**Problem.** On real tables there are no row versions to hide a half-applied transaction. So all channels' parts up to one LSN have to commit in one
transaction, and that commit publishes. Everything that the gate did between "applied" and "published" had to move to before the commit, or go.

## Folding: today's workers, one for each channel

| Option | |
|---|---|
| A new fold over all channels, straight from the frames' bytes | The first plan. It would have repeated the chain of frames, attempts, staged chunks, rollbacks, deferred changes and their replay: some 700 lines that the simulation has searched for long |
| **`Worker` and `Batch` as they are, side by side** | Chosen. A key belongs to one channel, so the shares never meet. The planner only gives all workers one target, and answers their questions about barriers itself |

Two things were added to them: no passing versions, and moves (below). See [the figures](#where-the-time-goes) for what the fold costs.

There are no lanes in Java. The extension deals a job's rows to its workers by key.

## Where a batch ends

A batch takes the gate, or the lowest LSN up to which all channels have frames in memory, or about 10 MB of frames. A part that is larger is written in several jobs
of the same transaction, so memory is bounded. A barrier ends a job and not the batch, which takes up to 256 of them. A cut-off ends the batch.

Two first choices were wrong:

- **Equal bytes for every channel.** A large transaction lies on a few channels, so each batch passed 256 kB of it, and every later commit waited behind that. Beside a batch of two million rows
  on a busy machine, the lag grew by half a second each second while the leader was mostly idle. The bytes are now divided by what each channel has waiting.
- **Always 256 barriers.** An independent test under load found the replica standing for three minutes: a batch with the locks of several schema changes lost a deadlock with some reader at every try,
  and each try was larger. After a lost lock wait a batch now ends with its first schema change, and each that commits allows one more.

While the replica keeps up, the next job is **not** prepared during the last. That job would be cut a whole cycle earlier, and what arrived meanwhile would wait for the one after it.
With more than 192 kB waiting, it is prepared on other threads. After a barrier the planner waits for the new catalog from the replica. It could compute that itself, but the replica may close a table there.

## A changed key with an unchanged TOAST value

| Option | |
|---|---|
| Read the old row as text, as the other layout does | Writes the value again, and needs a key look-up in SQL for every type |
| **Move the row in place** | The old key's channel writes what came before and waits. The new key's channel then moves the row, in a job without its other rows. The source's order rules out a deadlock |

That takes about three jobs for each move on a channel, so an update of a million such keys is slow. It was not measured.

## What the gate still decides

To send a limit is now to propose that LSN (`CommitLimit`).

| Duty | Before | Now |
|---|---|---|
| Checks of the server | Before the gate's first publication | The limit is zero unless the gate's session stands |
| Roles before commits | Delivered before each publication | The limit does not rise until a delivery has ended that began after the change |
| The gate's term; the site nodes' permission | In `publish.sql` | In `publish_batch()`, with the term of the gate that sent the limit |
| What a restarted server must reach | The highest proposal | The highest limit |

If the limit were the gate, a restarted server would stay closed for its whole backlog. So it is at most 256 MB of WAL ahead of what is written.
**That is weaker than before:** a server whose apply is stuck, and that restarts, refuses readers until apply moves. The apply node knows exactly what it has tried to commit,
and could tell the gate. That needs a report that is known to be later than the restart, and is not built.

## Waiting for a closed table

A site that waits may not end a batch where a table is closed, so closure, load and reopening are one transaction. Usually the gate holds the site until all three are in the queues.
After a failure on the replica it does not, and the batch stays open at the gate. It gives up after 5 idle seconds, and tries again after 1 to 30.

The first design stopped there, and the simulation stood still in 10 of 300 seeds: the open batch frees no frames, the queues fill, and the rest of the resync never comes.
Any table that is larger than the queues would have done that.

| Option | |
|---|---|
| Park the frames on the replica | A second cursor for everything that trims, and still one transaction for hours |
| Commit, and refuse all readers until the table is open | Keeps the gate's bounds as they are, but one table would close all |
| **Go on with that table closed, once the queues are full** | Its readers get 40001, and all others are served. The gate first notes in ZooKeeper and on the source that the site has ceased to wait, as when the setting changes |

## Large transactions

Their chunks are staged by the batches, as before. Once 2 MB are, a leader of their own reads the committed chunks and writes them (`EarlyWrites`), three such at most.
A chunk follows all earlier parts of its channel, so "staged and committed" is exactly the condition under which it may be written. At the commit, the batches stop one byte before it,
and the next is written on that leader. Finding the commit by looking ahead would decode every frame twice; the planner starts over instead, which costs one more read of the queues.

A batch that waits for such a leader's lock has it rolled back within 20 ms. The same follows a rollback of written rows, or a change to one of its tables. After three restarts it waits for the commit.
A channel stops at its first chunk with a barrier, a large value, a moved row, a keyless delete or a closed table. Savepoints of the replica are not used.

## What the simulation found

`TABLES` and `CLUSTER_TABLES` play the existing kinds on one site of real tables. 12,000 and 3,000 seeds pass.

| Finding | Seeds | Cause |
|---|---|---|
| Apply stood still, or missed a row, after a move | 261 of 300 | The delete of a moved row's old key does not carry the handover's id. That was a misreading. It also stopped the bench's `core` |
| A waiting site stood still | 10 of 300 | Full queues, above |
| A channel never asked for frames | 1 of 1,000 | A frame can hold a part above its own watermark, and that filled the buffer |
| **A rolled-back delete was committed** | 1 of 1,000 | The gate does not wait for a rollback, which is no part. With manifests it passed the commit while one channel's rollback was unsent. Now every channel with early rows must have a part |
| An assignment waited for trimmed frames | 9 of 5,000 | Another node had had the channels meanwhile, and only a commit would have shown that |
| A waiting site rested for ever | 1 of 2,000 | It waited for the limit to pass where it had given up, and the limit follows what is written |

Three sabotages were **not** caught, and were left out. Ignoring the term, and ignoring the permission, passed 600 seeds each; both need an old disk at the right moment.
A batch that writes over an early leader's rows passed 2,000: such a leader is always rolled back before its commit, so the lock matters only for how long the batch waits.

## Where the time goes

A quiet machine of 32 cores, PostgreSQL 18 as source and replica, fsync on, loopback, no standby beside it: `bench --layout tables --source postgres --peers none --where`.
These are one or two runs each, and so no figures to quote. No run had a violation, and all ended with equal rows.

**At the bank's load** (120,000 rows/s, 15 to 20 s, with equal bytes for every channel):

| | Lag p50; p99, ms | Age p50 when queued; published | Replica's cores; apply's | Writers running; waiting for a buffer or the WAL |
|---|--:|--:|--:|--:|
| `bank`, 24 workers | 19; 32 | 6.1; 17.2 | 2.7; 0.4 | 1.7; 0.9 |
| `core`, 24 workers | 41; 571 | 11.1; 35.8 | 3.6; 0.7 | 2.4; 1.4 |
| `core`, 4 workers | 37; 632 | 7.2; 37.2 | 2.9; 0.8 | 1.9; 0.0 |
| `core` beside a batch of 5 million rows, bytes divided | 54; 519, **worst 841** | 10.5; 40.8 | 5.8; 0.7 | 4.6; 3.7 |
| Goal | 10; 50, worst 1,000 | | 2.5 | |

A commit waits on average for half a batch and then for its own, so a p50 of 10 ms needs a batch of under 3 ms. On `bank` it takes about 7, of which the leader's Java thread has a fifth.
On a busy machine at 10,000 transactions a second, the server's medians were 1.7 ms for the rows, 0.8 for the 40 positions, 0.2 for the consistent LSN and 0.9 for the commit. All are in series.
On `core` a batch takes about 20 ms. **Why is not measured,** nor why its p99 is 15 times its p50. There is a schema change only every 15 s; in one trace, the statements of a midnight
were spread over 0.8 s, and the job after each schema change took 50 to 90 ms where others took 5 to 10.

**From the queues** (4.8 million rows of `core`, 7.2 million of `bank`; the rate includes 0.5 to 0.9 s to start):

| | Rows/s | Writers running; idle; waiting for the WAL; for a buffer | Leader waits for its client |
|---|--:|--:|--:|
| `core`, 24 workers, equal bytes | 370,000 | 5.9; 11.5; 4.2; 2.1 | 21% |
| `core`, 16 workers, equal bytes | 449,000; 407,000; 418,000 | 5.8; 7.9; 1.4; 0.6 | 22% |
| `core`, 16 workers, **bytes divided** | 466,000; 460,000 | 5.8; 7.7; 1.6; 0.6 | 25% |
| `bank`, 16 workers, equal bytes | 815,000 | 6.4; 6.5; 1.2; 1.5 | |
| Goal | 1,100,000 | | |

Dividing the bytes gains 12% in alternating runs. All channels end together, so there is no tail. The machine is two thirds idle, and the disk busy for a tenth of the time.
A row of `core` costs the replica 14 µs, so 16 workers that never waited would reach 1.1 million. The apply node takes 4 µs with reading and compiling, on threads of which none is above a fifth of a core. So the fold is not the limit.

**What stands in the way** is that workers idle for half of the time: while the leader receives a job, stores positions and commits, and at each job's end. The next steps would be
a `write` that returns at once, so that the next job's transfer and the positions overlap the workers, and fewer workers than the default of 24.

## Details that the manual leaves out

### Batches

One apply node writes all channels of the site, in one transaction after another. So they are always in step, and a lock on one row stops all of them while the queues go on filling.
The status names the first channel that has rows for the locked table. `apply.connections` is the most background workers that a transaction uses, and [more than 16](../extension/README.md#settings) only while rows come from the disk.
A batch is written while its frames are on their way to the queues. If the gate has not passed it within 0.5 s, as at a pause, it is rolled back. A backlog takes about 50 MB of the server's dynamic shared memory.

A transaction of more than 2 MB is written while it is open on the source, if the decoder sends it then. Up to three are, each with two more connections and up to 16 more workers. One of them gives way to a transaction of eight times its size.
Meanwhile vacuum on the replica keeps dead rows, as it does on the source.

| If that transaction | Then |
|---|---|
| Rolls back to a savepoint | The replica rolls back to one of its own, and writes again what lay between the two |
| Loses its connection, or is in the way of another commit | It is written again from its start. After four times it waits until it has grown, or commits |
| Creates, empties or rewrites a table, or adds columns to one that has a key | Its later rows are written too, for up to 128 such tables and 500 statements. No reader waits before the commit |
| Changes rows of a table that it has rewritten or otherwise altered, or has a value over 2 MB or a new key for a row with a TOASTed value | That channel's changes from there on wait for the commit, and all channels' from its next schema change on |
| Sends nothing for ten minutes | It is rolled back on the replica, and written when it sends more or commits |

The log says why such a transaction is written again, and how much of it had been written at its commit. Later commits wait for the rest.

Two promises are weaker than in the other layout:

- A site that waits for closed tables does so only until the queues reach `queue.cap`. It then goes on, and the closed tables raise 40001 until they are resynced.
- A server that restarts behind a backlog has to apply up to 256 MB of the source's WAL before it answers. If applying is held up, as by a table that has failed on a site that waits, it raises 40001 until that ends.
