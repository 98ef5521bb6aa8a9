# What is left of the batch's lag

## The problem
With [early writes](early-writes.md), five million rows still cost a worst lag of 0.8 to 3.9 s, and the goal is 1 s. In the bad runs the source's own commits took as long.
Aborts, kills, readers and larger batches had no figure.

Every figure is **one run.** *Quiet* is a machine of 32 cores that ran little else. The others are from a shared one, at a load of 90 to 190.
[`watch.py`](experiments/early-writes/watch.py) runs the bench, and [`trials.py`](experiments/early-writes/trials.py) plays single transactions beside 200 small ones a second.

## Why the source was slow
It shares its disk with the replica, which ran out of WAL files.

| Quiet, on `bank` | The source's commits | A probe's slowest `fdatasync` in each second |
|---|---|---|
| As it was | Fell from 25,000 to between 8,000 and 20,000 a second, from 36 s on | 3 to 17 ms before, and 24 to 109 then |
| All files in memory | 25,000, but for the second of the commit | |
| **5.8 GB of WAL files made beforehand, and not 3.3** | The same, in two runs | 2 to 16 ms |

The replica writes 235 bytes of WAL for an inserted row and 620 for an updated one, where the source writes 155 and 250. The bench had allowed 300. PostgreSQL fills each further file with zeros and syncs it,
and the disk's writes did rise by 60 MB/s five seconds before the source slowed down. A standby writes only the source's WAL, so its files sufficed.
The bench now makes more, and [the manual](../docs/reference/data.md#large-transactions) advises `min_wal_size`. The last line is from another machine of the same kind, so the cause is likely, and not proved.

## Beside a standby
| Quiet, on `bank`, in one command | Tidemark | A standby |
|---|--:|--:|
| Worst lag, ms | **1,128** | 576 |
| The p99 of the source's own commits, which that includes | 823 | 432 |
| The oldest that the replica's LSN was, to 0.1 s | 0.7 s | 0.2 s |
| p99 while the batch was open, ms | **211** | 276 |
| The batch was open for | 37 s | 28 s |

**Both goals are missed, narrowly.** The batch ends by locking the 10,000 hottest accounts. The tellers stand still meanwhile, and then commit up to 37,000 transfers a second. That is most of either worst lag.
Tidemark takes ten cores where the standby takes 1.4, and the source is slower beside it; we take shared cores to be the cause. While the batch is open, a second's worst lag is 150 to 190 ms. By our reading that is the
8 MB that capture sends at a time, which later commits follow through the queues. [Smaller bursts](#smaller-bursts) were tried later. On `core`, [DDL](ddl-beside-rows.md) and the commit gave 2.2 s. [One later run](experiments/comparison/runs.txt) had 5.8 s on a disturbed host, where the source's commits took 5.4.

## Smaller bursts
With [this patch](experiments/early-writes/smaller-bursts.patch), a transaction that has sent chunks sends the rest 1 MB at a time, or 64 kB for each channel if that is more. The simulation's search passes with it, and so do
`EarlyWritesTest`, `LargePartTest` and `OpenBatchTest`. The figures are with `BURST_KB` of [`trials.patch`](experiments/early-writes/trials.patch), on five cores of the shared machine, with all files in memory.

| | 8 MB | 1 MB |
|---|--:|--:|
| 400,000 rows beside 200 transfers a second: p99 while open, ms | 1,098 | 1,122 |
| A second's worst lag, over 14 later seconds of the batch: the median, and the range | 384; 144 to 770 | **162; 105 to 225** |
| A million rows beside 1,000 a second, which fills the cores: p99 while open | 2,261 and 2,327 | 2,540 |
| Seconds above 1 s | 12.3 and 8.3 | 17.8 |

So the bursts do seem to set the usual lag during a batch. In these runs the p99 came from its first three seconds, which include the first burst, of 8 MB either way. With no core to spare, smaller chunks may cost more than they gain.
A pair at full size showed nothing: the source's own commits had a p99 of 17.8 and 14.4 s there.

**It is not kept, and the goal of 150 ms stays missed.** One pair speaks for it, and one run against. It needs three pairs at full size, on a machine where the source keeps its schedule.
A first form made the burst an eighth of `heldBytes`. That changed the simulation's runs, and one planted bug was no longer caught within its 2,000 seeds. The patch has fixed sizes, which the simulation does not reach.

## Work that grew with the batch
| | Was | Is |
|---|---|---|
| A commit, a rollback or a new capture deleted the staged chunks, and later commits waited. [One channel of twelve, for 50 million rows](experiments/early-writes/spent-chunks.sql) | 669 ms and 223 MB of WAL | 35 ms and 1.5 MB. The worker moves them aside, and the collector deletes them (`SpentChunks`) |
| The collector deleted the replaced rows in one transaction, beside which no page can be pruned | 3.3 s in a batch of 5 million | 512 pages at a time. Not timed by itself |

| Not quiet | Rows | Open for | Worst lag meanwhile | Its end is visible after | No trace after | Tidemark's peak memory |
|---|--:|--:|--:|--:|--:|--:|
| Inserts, on 32 cores | 5 million | 17 s | 0.27 s | 0.11 s | 2 s | 841 MB |
| | 50 million | 167 s | 2.26 s | 0.40 s | 21 s | 1,014 MB |
| Inserts, on 4 cores | 2 million | 13 s | 0.52 s | 0.10 s | 1 s | |
| Updates | 2 million | 14 s | 0.73 s | 0.29 s | 3 s | |
| Updates that are rolled back | 2 million | 13 s | 1.53 s | 0.58 s | 9 s, with a worst lag of 0.77 s | |

The heap is 512 MB in all of them, and `run` includes the bookie. The larger batch saw a checkpoint every 25 s, and at least twice all the replica's writes stood still for half a second or more. Its WAL was 413 bytes a row.
A savepoint's rollback takes the abort's path, and has no figure of its own.

**The source pays too.** Each advance of the slot reads the WAL since the batch began. After 80 s of 50 million rows, one took 3.6 s of every 8.6.

## A new capture
Quiet, on `bank`, with a spare: capture was killed 17 s into the batch, when about half of its rows were written. **The replica stood still for 5 s, and was under a second behind after 11 s.** The goal is 5.
The batch itself was then at most 0.6 s late, so the written rows were kept. That run was stopped before its rows were compared.

Resuming is **not built.** Skipping the rows that are queued would not be enough, since the WAL of both the batch and the tellers still has to be read from the batch's start. The decoder would have to begin in the middle: with a stored
position that leaves the batch out, its savepoints, and its half-read TOAST values. [The queues would need more too](rows-in-runs.md#a-new-capture-amid-a-large-transaction). Until then the standstill grows with the batch's age.

### Where the seconds go
[`takeover.py`](experiments/early-writes/takeover.py) follows each stage through the same kill. For the best that skipping the queued rows could do, a second run dropped the batch's earlier rows in the decoder, unprinted
(`DROP` in `trials.patch`; it loses them). [Both runs](experiments/early-writes/takeover-runs.txt) had 32 cores, but **slow ones:** in the first, the source fell 20 s behind its own schedule. Their times cannot be compared with those above.

| Seconds after the kill | As it is | With those rows dropped |
|---|--:|--:|
| The spare notices | 0.9 | 1.0 |
| It has fenced the queues | 2.2 | 2.2 |
| WAL flows, from the batch's start (to 0.5 s) | 3.0 | 3.0 |
| It is back at the kill's LSN, and has passed its check | **8.2** | **5.6** |
| The replica follows again | 28.1 | Stopped after 10 s, when it was 7.7 s behind |

The first run ended with all rows compared, and no violation.

- **Printing and queueing again are about half of the rereading,** and a third of the standstill. Without them the goal was still missed on this machine, before any catching up.
- **The catching up then waits for capture, and not for the workers.** In both runs the consistent LSN stayed within 0.4 s of the gate, while the gate stayed 6 to 8 s behind the source. Capture had cores to spare for most of that time.
  What paced it was not traced. Our candidates are the bounds on what it may read ahead of its second reading (32 MB) and of its look at the catalogs (16 MB), and the disk.

**No part of resuming was built,** since we found none that saves this work, is safe, and needs no new format:

| Option | Why not |
|---|---|
| Leave out the rows that the queues hold | A worker clears its staged chunks at a new attempt's first frame, and their frames may be trimmed. It needs them if a write or a rollback revokes early rows. To keep them, a frame has to say which old stream it continues, and from where |
| Leave out the rows that were written early | Each copy has written a different number. And `OrphanMatch` proves that they are this transaction's by hashing the very rows that would be left out |
| Pass the commits on first, and send the batch's earlier rows from a second reading | It needs no format, and the right column is its limit. But the rows have to come in order and before their commit, so two decoders would have to be spliced in mid-transaction |
| Let early writes wait while a copy is behind the gate | Written (`YIELD_MS`), and not run. The copy was not behind the gate |

### Still without a figure at full size
A rolled-back savepoint, a killed worker, the killed copy that is read, and `core` on a quiet machine since its 2.2 s. On the slow machine a run with both kills was cut off after 200 s, while it compared the rows, and gave no times. The others did not get their turn.
`scenario batch --source postgres --variant spares --size small` kept its promises on the shared machine. It followed again 3.9 s after capture's kill, 0.9 s after the worker's and at once after the copy's, but the last two say little:
the scenario stops the load when 60% of the batch's time is over, and had done so. `trials.patch` leaves capture's kill out, and stops the load later.

## Readers
A transaction has updated every row of a table of 1.5 million, and is still open. Times are in ms, at the client, the best of three.

| | Before | Meanwhile | Times | The source's own |
|---|--:|--:|--:|--:|
| A prepared look-up | 0.21 | 0.30 | 1.4 | 1.0 |
| 10,000 rows by key | 3.9 | 13.3 | 3.4 | 3.6 |
| A sum of all rows | 230 | 1,451 | **6.3** | 1.4 |

Another run gave 1.8, 5.5 and 7.7. **The goal of 1.5 is missed** for the batch's own tables. A scan reads two versions of each row, which makes 2 the limit, and each takes a call of PL/pgSQL.
[Two other views](experiments/early-writes/quicker-scans.sql) avoid that call, in plans that are made while the table has tags. In microseconds, inside the server:

| | No batch: a look-up with a kept plan; planned | Meanwhile: those two | The sum |
|---|---|---|--:|
| **As it is** | 54; 164 | 74; 217 | 1,289,000 |
| Comparing with the first span of hidden tags | 64; 185 | 116; 307 | 544,000 |
| A binary search among the spans | 60; 175 | 156; 297 | 800,000 |

Neither was chosen. Every look-up in every table would pay about a tenth all day, look-ups would then miss the goal during a batch, and scans would still miss it.

## A rewrite beside a long report
| 10 million rows | The report's age | The source | The site waited | The replica's processor time |
|---|--:|--:|--:|--:|
| Quiet, with its files in memory | 4 min | 14.9 s | **12.4 s** | |
| Four overloaded cores | None | 35 s | 112 s | 83 s |
| The same, later | 10 min | 37 s | 72 s | 84 s |

So a report costs a rewrite nothing that we can measure. The earlier [142 s for 8](resync-speed.md#measured) came from the machine.
One statement did grow with the report's age. A worker's claim of its channels read all their dead versions: 21,000 pages and 0.2 s, 126 times. It now starts at the newest, and takes 0.2 ms beside 10,000 versions.

## Wrong guesses
- That after a new capture's standstill the replica waits for the workers, which stage and compare the batch again. On the slow machine, at least, they kept up with the gate.
- That a long report slows a rewrite.
- That the rows of a killed capture were not adopted, since a scenario showed the batch 9 s after its commit. Counting the ranges each second showed that they are. Those 9 s, after three kills, were not traced.
