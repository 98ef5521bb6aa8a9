# The near misses of real tables

**The problem.** [Table 4](where-the-time-goes.md#4-fa218614-after-runs-of-keys-and-the-rehearsal-of-schema-changes) left two figures worse and untraced, and a drain 2% short of its goal. [Four nightly cases](generations.md#measured) missed their second, and three goals had no figure.

Each figure is from **one run** on 32 cores that ran nothing else, unless it says otherwise.

| | Goal | Was | Now | |
|---|--:|--:|--:|---|
| Worst lag beside the batch, s | 1 | 3.1 | **0.84** | With no change |
| `run` is killed, s | 4 | 6.7 | 6.2; 9.9; 10.7 | Missed |
| A backlog from the queues, rows a second | 1,100,000 | 852,000 | 984,000 | Missed. From the generator, so only 3% of that is the change's |
| Several batches at once, s | 1 | 1.77 | **0.35** | |
| A purge; a new type; `CREATE TABLE AS`, s | 1 | 1.38; 1.41; 2.51 | 2.07; 1.39; 3.07 | Missed, with no change |

## The batch
[`waits.py`](experiments/comparison/waits.py) samples the source's sessions. This is `core` with `--batch 5000000`, and this time a standby ran too.

| | Tidemark | Standby |
|---|--:|--:|
| Lag p50; p99; worst, ms | 42; 426; 837 | 700; 3,881; 3,971 |
| p99 of the source's own commits, ms | 305 | 387 |
| The source's cores | 12.8 | 12.8 |
| Of its 16 tellers and the batch: running; waiting for `WALWrite` | 10 to 12; 2 | 8 to 12; 1 to 5 |

**The 3.1 s did not come again, and Tidemark did not slow the source in this run.** Beside either replicator, about 15 of those 17 sessions were busy or waiting, and none of the four commonest waits was for a lock on a table.
So the rig's source has little slack, and a host that withholds a core can put it behind its schedule, which counts as lag. That fits the bad run, whose commits had a p99 of 2.7 s, but is inferred: that run was not sampled.

## A restart
| `core` at `--size 0.1`, `run` killed and started at once | Worst lag, s |
|---|--:|
| With an archive of classes, while stacks were sampled | 6.2 |
| The checkout's first run, 30 s after its first start. Probably there was no archive yet | 9.9 |
| With an archive and sampled stacks, on a host that withheld two cores on average | 10.7 |

So the step from 5.7 to 6.7 lies well within what the archive and the host decide, and no change of the code was found behind it.
[`stacks.py`](experiments/restart/stacks.py) shows the chain. It wrote its samples only in the third run, whose steps took 1.4 to 1.8 times as long as the first run's.

| Step | Third run, s | First run, by its log |
|---|--:|--:|
| The JVM, with its archive's checksums | 0.6 | |
| The command line and the data directory | 0.7 | |
| Checking the replica and the source. Parsing the set-up's catalog takes 0.4 | 1.0 | |
| Certificates; starting ZooKeeper | 0.6 | |
| The first session with TLS, and opening the bookie: RocksDB, and its journal twice | 1.7 | |
| Fencing 41 ledgers, and creating the next | 1.7 | 2.0, with the row above |
| Connecting to the source, and decoding from `restart_lsn` | 1.8 | 1.0 |
| Reading the queued commits again, to check the source | 0.5 | 0.4 |
| The first look, and the first batch | About 2 | |

**What stands in the way.** No timer was found, and no step has more than a fifth. Each runs its code for the first time, on one thread or a few, while a third of the cores idle. After it the lag falls by only 0.6 s a second, since capture is still being compiled.
Four seconds would need the checks, ZooKeeper, the bookie and the source's connections to start side by side. But the checks come first so that a mistaken `run` writes nothing, and the stream is checked against the fenced queues. That was not built. A cluster has [a warm spare](a-warm-spare.md) instead.

## The drain
[`timeline.py`](experiments/batches/timeline.py) listed each job of a drain of 9.7 million rows from PostgreSQL. After a start of 3.3 s they took 12.3 s:

| | s |
|---|--:|
| Writing 199 large jobs. The median took 47 ms, of which the workers had 42, and the mean worker 36 | 10.1 |
| Waiting for the next one | 1.5 |
| Five jobs with schema changes, and the small jobs | 0.6 |

The median job was prepared and deposited in 33 ms, so the median wait was 0.4 ms. But jobs differ fivefold in size, and preparing took from 6 to 89 ms. Most waits were for a large job after a small one.
Twice apply came so close to capture that its jobs were small for a third of a second.

| Option | |
|---|---|
| Let a job be at most 1.4 times the last | Small jobs write less: 1,700 of effort in a millisecond, against 2,500. Not built |
| **Prepare two ahead, and deposit on a thread of its own** (`Lookahead`) | Chosen. The job in between must stage nothing, since the next could read that. It must also be light, since three jobs of narrow rows could fill the heap |

From the queues, with `core` from the generator at `--size 0.5`, the two took turns each second. Both had the new thread, and the host withheld 1.6 cores.

| | One ahead | Two ahead |
|---|--:|--:|
| The leader waited, % | 10.5 | **4.3** |
| Effort in a millisecond of writing | 2,269 | 2,190 |
| And with the waits | 2,030 | **2,097** |

**So it gains 3%, and not the 6 that the waits had.** Writing was slower by as much as two such samples may differ, so even that is uncertain. The drain of 20 million rows was not repeated for this entry.
A backlog of 5.8 million rows of `bank` passed through a `run` with a heap of 512 MB.

Reading that code showed a fault. Each planned batch lets the next be twice as large, and planning ahead thus undid the halving after a failure: in a backlog a batch never fell below a quarter. After a failure nothing is planned ahead now, until a batch commits. That has no test.

**What stands in the way of 1,100,000.** The workers. They take 9.7 µs for a weight of 1, of 16 only about nine run while two wait for the WAL's locks, and [more write no more](runs-of-keys.md). With no wait at all the rate would be 4% higher. A further 12% of a job is its commit and round trip, which [a second leader](shorter-batches.md#a-backlog) could overlap.

## Nightly work
| [Case](experiments/hard-traffic/cases.py) | The source took, s | Written at the commit, MB | Staging, s | Worst lag before the commit; at it, s |
|---|--:|---|--:|--:|
| `several-batches`, with three early leaders | 8.8 | 18 of one's 84, and nearly all of the others | 1.8 | 0.13; 1.77 |
| **With six** | 10.2 | Nearly all of each | | 0.13; **0.35** |
| `purge` | 1.7 | 36 of 66 | 0.7 | 0.39; 2.07 |
| `create-table-as` | 1.8 | 133 of 259 | 1.4 | 1.19; 3.07 |
| `alter-type` | 4.2 | 231 of 264 | 1.7 | 0.94; 1.39 |

The fourth transaction had no leader. A leader costs two connections, and only while its transaction is open, so there are now six. A seventh still waits.

**What stands in the way of the others.** One backend of the source makes 1.7 million rows a second, and each passes three serial steps here.

- The batches' own leader stages every chunk, at about 180 MB a second. That is as fast as the source, so ordinary commits wait for a second even before the commit.
- The early leader reads the chunks back, one in each round trip, and had half of them written at the commit.
- The rest took 2 s, of which the workers had 0.5 to 0.6. Its chunks are read on the leader's own connection, so no job is prepared while one is written.

Staging through the workers, and handing chunks to the early leader in memory, would remove the first two. The job's format has no binary values, and that was not built.

## Goals that had no figure
These ran on a few cores of a busy machine, at a reduced size.

**A day.** `bench --day --workload core --size 0.05 --rate 2500 --seconds 300 --time 0.1 --readers 10,1,1 --hold 100` is a tenth of the load for a sixth of the time, from the generator. None of 65,710 reads was wrong or refused.

| Second | 0 | 80 | 160 | 240 | 280 |
|---|--:|--:|--:|--:|--:|
| The median second's p99 about then, ms | 50 | 38 | 13 | 27 | 37 |
| Peak memory of apply; of capture, MB | 324; 407 | 969; 411 | 969; 980 | 969; 980 | 969; 980 |
| The replica's data, MB | 81 | 334 | 459 | 540 | 583 |

Lag and memory are flat, and the worst lag was 0.22 s but for the planned stall. The data grew by 3 MB a second while the old snapshot was held, and by a steady 1.1 after it. The workload appends rows, so a second run counted the dead ones: 600 transactions a second at `--size 0.02`, for 360 s, with a snapshot of 60 s.
Once that snapshot had ended, `accounts` stayed at 5,384 kB through 84,000 updates, and Tidemark's own tables at 25 MB. Dead rows stayed between 15,000 and 58,000, while the live ones grew from 186,000 to 616,000. **So bloat is flat, at a fortieth of the load.**

**Data beyond memory.** [`cold.py`](experiments/draining/cold.py) has five million accounts, uniform keys and 64 MB of buffers, and drops the files from the kernel's cache five times a second.

| 480,000 rows that have been received | Rows a second | The disk |
|---|--:|---|
| Tidemark | 79,000 | 530 MB a second, busy 45% |
| A standby | 54,000 | 604, busy 77% |

That disk is shared with the machine's other work. The cores were full, and of the 6.1 s, 2.3 passed before the first commit. **So the disk's limit was not reached.**

**Updates beside a large value** [had been measured](hard-cases-on-real-tables.md#updates-beside-a-large-value): 58 ms and 0.03 MB of WAL, where the goal is 100 and 2.

## Wrong guesses
- That the batch and the restart had become slower through a change of the code.
- That the replay of the bookie's journal was the restart's long step. It took 0.6 s.
- That a restart could be traced on a busy machine. It took 36 and 40 s there, and no archive was ever ready, since that is made at the lowest priority.
