# Earlier runs on separate machines

The history behind [docs/operating/faults.md](../../fault-costs.md). Each section is true of the commit that it names. What is open today is in
[the known issues](../../../README.md#known-issues).

What clients sent and got back was recorded while machines failed under the bank's load, and each read was held against the source's
log. The recorder parses that log itself, shares no code with Tidemark or the lab's checker, and is kept [in this folder](README.md).

On `e681904`, **none of 384,680 reads was wrong**, through 88 faults and 55 million transactions, and nothing covered was lost. Capture,
gate, apply and head met their goals under every fault. A lost copy often does not, and a queue node missed twice. With a real source,
one read got an error that is not retryable (finding 5). That is fixed in `51ab691`, where the run from a real source was
[repeated](#repeated-after-the-fix): none of 10,705 reads was wrong, but a spare head gave five such errors of [another kind](#open).
The runs at the bank's load were not repeated, so the table of roles and faults remains that of `e681904`.

That was before the path was rebuilt for speed. [The check after that](#after-the-work-on-speed) found one wrong answer, a rolled-back savepoint, which is fixed.

## The set-up

A cluster is 26 virtual machines, 1 to 2 ms apart, with mutual TLS, on Java 25 and PostgreSQL 18. Another machine has the generator and the
clients. Three such clusters shared the faults, each for 12 minutes. Their network is tunnelled and their speeds vary, by up to a factor of two.

| Role | Coordination | Queue | Capture | Gate | Apply | Copy | Head |
|---|---|---|---|---|---|---|---|
| Machines | 3 | 3 | 2 | 2 | 4 | 5 shards × 2 | 2 |
| Cores each | 1 | 2 | 2 | 2 | 2 | 2 | 2 |

The load is the workload `bank`: **25,000 transactions (120,000 rows) a second** on 40 channels. Five readers stay on each head, active
or not. They read the rows just below and above the consistent LSN, in one statement and in a transaction; old ranges; one key without
the LSN; and the LSN alone. Two more go to the next head after an error or 2 s of silence. One asks for the LSN, and gives the *lag*.
The other reads 30 keys from all shards, and gives the *time without an answer*. Their medians over whole runs were 50 to 60 ms of lag, and
0.1 s or less for an answer.

| Promise | How it was checked |
|---|---|
| Whole | Every answer equals the log played to its LSN. Of 7,066 reads near the LSN, 7,053 would have differed one transaction earlier |
| Forward | No read has a lower LSN, or an older row, than one that had ended on any head before it began |
| Durable, once | The above across every restart. At the end, the count and a hash of all columns of each table equal the log's, on both sets of copies; on one set where a copy was left destroyed |
| Waits | The above, while channels were slow or cut off |
| Throttles | All three queue disks were full at once, and nothing was lost |
| Retryable errors | Every failed read had SQLSTATE 40001 or one of class 08 or 57 |

## What a fault costs

A cell is the worst lag / the longest time without an answer, in seconds, over the fault and the return, on `e681904`. Each is one run;
where there were two, the worse. Bold misses a goal. That for refusals is 5 s, but for a copy more than 0.5 s is marked, since such a reader
sees nothing new for that long.

| Fault | Queue | Coordination | Capture | Gate | Apply | Copy | Head |
|---|---|---|---|---|---|---|---|
| *Goal for lag* | 0.5 | 0.5 | 5 | 3 | 3 | 0.5 | 5 |
| Kill | 0.17 / 0.13 | 0.15 / 0.12 | 2.87 / 0.34 | 1.69 / 0.15 | 0.41 / 0.13 | 0.23 / 0.40 | 0.35 / 0.56 |
| Pause | 0.21 / 0.12 | 0.12 / 0.12 | 1.83 / 0.11 | 1.38 / 0.17 | 0.49 / 0.33 | 0.28 / **2.98** | 2.11 / 2.32 |
| Power loss | 0.17 / 0.10 | 0.13 / 0.10 | 1.56 / 0.12 | 1.45 / 0.12 | 0.26 / 0.12 | **1.43** / **0.86** | 0.72 / 2.21 |
| Partition | 0.23 / 0.12 | 0.11 / 0.10 | 1.66 / 0.10 | 1.68 / 0.14 | 0.31 / 0.17 | 0.25 / **0.83** | 2.16 / 2.30 |
| One-way partition | 0.23 / 0.13 | 0.12 / 0.12 | 1.35 / 0.12 | 1.42 / 0.14 | 0.28 / 0.12 | 0.29 / **0.90** | 2.12 / 2.25 |
| Slow disk | **1.28** / 1.25 | 0.11 / 0.11 | 0.10 / 0.11 | 0.10 / 0.15 | 0.12 / 0.12 | 0.27 / 0.11 | 0.64 / 0.10 |
| Full disk | 0.30 / 0.17 | 0.15 / 0.14 | 0.13 / 0.14 | 0.16 / 0.17 | 0.26 / 0.15 | 0.40 / 0.17 | 0.24 / 0.13 |
| Clock skew | **1.17** / 0.14 | 0.12 / 0.13 | 0.12 / 0.14 | 0.13 / 0.12 | 0.11 / 0.13 | 0.12 / 0.12 | 0.14 / 0.14 |
| Old disk | 0.50 / 0.18 | 0.29 / 0.17 | 1.45 / 0.14 | 1.44 / 0.17 | 0.36 / 0.18 | 0.40 / 0.47 | 0.30 / 0.47 |
| Destroyed | 0.36 / 0.10 | 0.18 / 0.08 | 1.60 / 0.12 | 1.49 / 0.12 | 1.95 / 0.17 | **0.77** / **0.79** | 3.17 / 3.28 |
| Rolling restart | 0.38 / 0.10 | 0.32 / 0.33 | 2.35 / 0.12 | 0.57 / 0.15 | 0.66 / 0.18 | **1.24** / 0.45 | 0.40 / 0.50 |

The machine that was struck was the leader, the active head or the copy being read; only the destroyed coordination node was a follower.
A fault lasts 6 to 8 s, an old disk's absence less, and the next comes 16 to 22 s after it. A one-way partition loses what the machine sends. A slow
disk does 20 operations and 2 MB a second. A full one has no byte left. Clocks go an hour ahead, then an hour behind. An old disk is from the run's first
seconds. Destroyed machines stayed away. Of a silent head's figures, 2 s is the client's own timeout.

| Several at once | Lag / no answer |
|---|---|
| Power loss of all 26 machines, started again after about 3 s | 14.7 / 14.5 |
| Power loss of the three queue nodes, likewise | 7.0 / 0.1 |
| All three queue disks full for 8 s | 12.8 / 0.8 |
| No coordination quorum for 12 s | 0.3 / 0.1 |
| Power loss of the gate and the head | 1.5 / 2.3 |
| The gate and the head cut from the other nodes and from one copy of each shard, but not from clients, for 12 s | 3.4 / 1.4 |
| The heads cut from one copy of each shard, for 12 s | 0.7 / 2.4 |
| Both copies of a shard return empty, and are rebuilt from the source | 25.8 / 26.1 |

## Earlier commits, and worse runs

| Commit | Transactions | Reads | Wrong | At the end |
|---|---|---|---|---|
| `3e357ab` | 45,964,154 | 257,901 | 0 | Equal, but for one copy that was still behind (finding 2) |
| `b61b786` | 20,010,687 | 131,171 | 0 | Equal |
| `5e95fe7` | 821,960 | 5,749 | 0 | It never came back (finding 3) |
| `0f00b19` | 6,150,915 | 39,972 | 0 | Equal |

| Fault | Commit | Lag / no answer |
|---|---|---|
| Capture killed; its power lost; cut off (finding 1) | `3e357ab` | **16.4** / 0.2; **5.1** / 0.2; 4.8 / 0.2 |
| The gate cut off | `3e357ab` | 2.7 / 0.2 |
| The copy being read cut off | `3e357ab` | 0.4 / **1.9** |
| Both copies of a shard killed, for 7 s | `3e357ab` | 14.4 / 14.0 |
| Both copies of a shard of 15 million rows return empty | `3e357ab` | 75.8 / 76.4 |
| The heads cut from one copy of each shard (finding 2) | `3e357ab` | **12.8** / **13.5** |
| Capture destroyed; the head destroyed | `b61b786` | 3.8 / 0.2; 4.3 / 4.5 |
| New, empty machines take the place of a destroyed one of each role, in turn | `b61b786` | **0.6** / 0.2 |
| The head and its copies cut from all nodes, and its clock set back 60 s | `b61b786` | 3.5 / 1.9 |
| Power loss of the three queue nodes; of all machines | `b61b786` | 11.2 / 0.2; 16.3 / 14.2 |
| A one-way partition that loses what is sent *to* capture; the gate; a queue node; an apply node | `0f00b19` | 1.9; 1.7; 0.2; 0.3 / at most 0.3 |
| All three coordination disks full | `0f00b19` | 0.1 / 0.1 |

## From a real PostgreSQL

On `e681904`: a PostgreSQL 15 source, three nodes with all five roles, two shards of two copies and two heads on 18, with TLS and 12
channels. 33 writers committed 803,694 transactions in 394 s, and noted the source's LSN before and after each commit. In 233 of them, one
writer's transfer also truncated tables, added, renamed or dropped a column of the busiest table, created or dropped a table or an index, or
rewrote a table with `USING`. All rows and columns follow from each writer's count. **None of 20,020 reads was wrong.**

| What was done | Outcome |
|---|---|
| Each node, a copy and a head killed; a copy emptied | Worst lag 3.1 s, no answer for 0.5 s |
| Power loss of all three nodes; of all copies and heads; of the source | 11.8 / 4.2; 5.7 / 5.6; 10.7 / 0.1 |
| 12 rewrites, and `resync` twice, once among the kills | That table raised 40001 meanwhile, and was right afterwards |
| `verify` twice, under load | No difference, in 7 s each |
| The source destroyed under load, then `promote --source-lost` | 3.7 s. Its final LSN was not below any that had been read, and each writer's counts and sums there were right, as was a table created a second before. No acknowledged transaction was left out; on `b61b786`, 407 were, all above the final LSN |
| Writing afterwards | The source's function and view work, a check and a primary key are enforced, and the sequence is above every value. The foreign key was left out, and reported |

### Repeated after the fix

One run on the code of `51ab691`, with the same recorder, writers, readers and faults. The first run's machine sizes and the times of its
power losses were not kept. Here the source and the clients had four cores and the others two, and the power losses came 50 s apart.
The writers are not paced, and committed 1,440,770 transactions in 386 s, 243 of them with schema changes. That is 1.8 times the first run's
rate, and the busiest node was at 97% of its processors, so the times do not compare: median lag was 0.6 s, and 3.7 s was seen before any fault.

**None of 10,705 reads was wrong or went backward, and no error named a view in `tidemark_data`.** That error had come once in a whole run, so its
absence says little; `SchemaChangeTest` has a case that forces it.

| What was done | Outcome |
|---|---|
| Each node, a copy and a head killed; a copy emptied | Worst lag **6.7** s, no answer for 1.3 s |
| Power loss of all three nodes; of all copies and heads; of the source | 19.4 / 8.4; 14.3 / 13.4; 10.2 / 0.1. The second came before the lag of the first was worked off |
| 12 rewrites, and `resync` twice, once among the kills | That table raised 40001 meanwhile, and was right afterwards |
| `verify` twice, under load | No difference, in 17 s and 9 s. The first met the emptied copy while it was down, named the table that it could not check, and exited with 1 |
| The source destroyed under load, then `promote --source-lost` | 7.1 s. Its final LSN was not below any that had been read, each writer's counts and sums were right, and so was the table created just before. No acknowledged transaction was left out |
| Writing afterwards | As in the first run |
| Errors | 3,051 were 40001 or of class 08 or 57, not counting most of the spare head's refusals. 3,776 were 42P01 for the table that is created and dropped; five of those came [while it existed](#findings) |

## Findings

1. **A spare capture was slower than the source** for up to 45 s after taking over, on two cores. It now warms up its cipher code while it waits.
2. **A lost head left its readers' transactions open on the copies.** Vacuum stopped there, and within minutes they fell behind. They are now ended.
3. **A coordination node did not start after an early power loss**, since its first snapshot had never been synced. After a power loss of all
   machines, the cluster stayed down. Snapshots are now synced.
4. **Promotion left out a table that was created after the first copy** (`8651312`), and `resync` failed while one copy was down. Both are mended.
5. **One reader in a `REPEATABLE READ` transaction got 42P01** for a view in `tidemark_data` on `e681904`, during a schema change and with no fault in
   force. An older snapshot can still be on a copy that the head has left, and that lacks the table's new shape. Since `51ab691` the head
   raises 40001 before it asks the copy.
6. **A spare head answered 42P01, not 40001, for a table that had just been created** (`51ab691`): five times, each within 0.4 s of the first
   read on the active head whose LSN covered the table. A revision now waits for every head that the gate reaches (`KnownTablesTest`).
   [What remains](../../../docs/reading/shards.md) is a head that it does not reach.

### Open

- After a column was dropped, channels logged `cannot go on: column b._tm_dropped_… does not exist`, 26 times in the repeated run. Each went on by
  itself, and no row was wrong. The cause and its share of the lag are not known.
- A read that is under way on a copy that falls silent hangs for about 1 s, and for up to 3 s if the copy is frozen or only the head's way to it is cut.
- The queue's two misses, and that of the copies' rolling restart, were single stalls of about a second with nothing in the logs. They are not
  explained. On `3e357ab` the same cells gave 0.2, 0.1 and 0.2 s.
- A head that returns empty answers 42P01 or 3F000 until it is installed again, which took 0.2 s (`b61b786`).
- If the source is lost while a table is being copied again, promotion leaves that table out. It says so, and names where the rows that it has are.

## After the work on speed

On `2c83f31`, three set-ups ran side by side for 14 minutes on 54 virtual machines, without TLS, once each. In the two clusters (3 shards × 2 copies,
2 heads, 40 channels) each role was killed, paused, emptied, cut off and lost power. So did all queues, all databases, and everything at once. They also
went through a pause with a lost gate, a lock of 15 s and a backlog. The lone replica was stopped at once, killed, locked for 30 s, cut off, lost power and
came back old and empty. PostgreSQL's load had a schema change every 1.5 s, quiet tables, silences, and about every 35 s a transaction of 400,000 rows
(2.3 million, twice) with a savepoint that is rolled back.

| | Generator, two captures | PostgreSQL 18 | PostgreSQL 15, `run`, in step, 16 MB of queue |
|---|---|---|---|
| Transactions | 20,650,913 (25,000 a second) | 1,870,031 | 1,730,754 |
| Reads; **wrong** | 141,443; 0 | 38,417; 0 | 89,229; **52** (finding 7) |
| Reads that went backward | 0 | 0 | 0 |
| Of the reads: with `fan_out`; after a wait for an LSN | 30,929; 4,818 | 8,542; 4,516 | 12,354; 2,362 |
| Longest snapshot | | 49 s | 55 s |
| Every copy at the end | Equal | Equal | Equal |
| Answers of `/status` and `/readyz`; green while over 4 s stale | 15,337; 0 | 15,759; 0 | 5,098; 0 |

At the bank's load, the worst lag for one lost machine was 0.4 s for a queue or apply node, 0.3 s for coordination, 0.9 s for a copy (the goal is 0.5), 1.7 s
for a gate or a capture (3.4 s with a coordination node paused too), and 2.2 s for a head. After a power loss of everything it was 16 s.

7. **Rows of a savepoint that was rolled back reached the replica.** A walsender that starts inside a large open savepoint spills it to disk, streams it
   later, and then sends no abort for it. PostgreSQL 15.18 and 18.1 both do so. After `run` was killed, 18,342 such updates were applied, and stayed until
   the rows were next written. `savepoint.sh` in the recorder's folder forces it. Since `e87917f` the source is asked about each savepoint.
8. Trials on one machine (`94499cc`) found these, which did not come again on `2c83f31`: a head was moved to a copy far below the published LSN, also by a
   new gate, and answered 42P01; and `fan_out` raised 42703 and 42601 during a schema change. A copy that was lost during the first copy stopped the cluster for good; `6ab7ee0` is for that, and the runs above do not cover it.
9. Left as they are: `tidemark.progress` showed up to 2 MB of spread against a skew of 256 kB in 13 of 33,806 samples, all in the last second of rebuilding the
   replica; status shows the old LSN of a replica that came back with an old disk; a spare head denied a new table once, just after its power loss; and one reader got 40P01.

**Repeated on `e87917f`** for 8 minutes, with the same timetable but no partitions, and one power loss, of everything but the sources: none of 141,495 reads was
wrong or went backward, through 14.5 million transactions, and every copy was equal at the end. `savepoint.sh` passes from 15 and 18, and fails on `2c83f31`.
So, in one run of two, does `savepoints.py`, whose 27 random transactions were equal on `e87917f`. Earlier forms of it, with 630 more, could not tell the two commits apart. Open on `e87917f`:

10. **A lone replica that must be rebuilt while the queues are at their cap may not get started.** Each try ends with `capture has not yet read the log up to the
    snapshot`. With a cap of 16 MB that went on for 100 s, until the timetable emptied both sides; on one machine (`capped.tour`) the eighth try got through.
    With the data directory removed in that state, capture stops until the replica is emptied too.
11. **Lag is understated after several captures have been away.** `/readyz?lag=2s` answered 200 for 2 s while readers were 18 s behind (the generator only). A new gate that
    knew no LSN yet did so for a moment too, during a pause.

Not run here: TLS, a second site, promotion, slow or full disks, clocks, and PostgreSQL at the bank's load.

## Not run on `e681904`

A PostgreSQL source at the bank's load; a second site; in-step mode; the queues' cap; the batch of 5 million rows; a lock wait; an existing ZooKeeper
and BookKeeper; TLS to the databases; strangers at the ports; planned promotion; a `verify` that has something to find; and any measurement of memory.
