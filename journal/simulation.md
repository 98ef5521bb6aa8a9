# Simulating the core

## The problem
The dangerous states need several faults in the right order: capture dies while one queue is ahead of the others, the replica
loses a commit in the middle of a streamed transaction, a worker that has been replaced wakes up. A scenario on real processes takes seconds to
try one order, and cannot repeat it. `core` has no I/O, thread or clock, so it can be run against simulated ones, all driven by
one random seed.

## Options
| | For | Against |
|---|---|---|
| A model in TLA+ | Exhaustive for small sizes | Checks the model. None of the bugs below is in the protocol as one would write it down |
| The real `node` on fake sockets and JDBC | Covers the threads and the SQL | BookKeeper, ZooKeeper and PostgreSQL would have to be faked at their wire |
| **The real `core` in a simulated shell,** which stands in for `node` | About 2.5 ms a run on two cores; a seed replays it | The shell duplicates how `node` drives the core, and can drift from it |

Only the third was built. It is `tidemark.core.simulation`, among `core`'s tests.

## What a run does
The seed determines the settings (1 to 6 channels; buffers, caps and batches from one byte to plenty; manifests on, off or switched;
an in-step skew of one byte, zero seconds, a large value or no limit), a WAL of 40 to 300 records, and some kinds of fault.

- **The source** sends real `pgoutput` bytes. Three sessions interleave, with savepoints, aborts, unchanged TOAST columns, key updates, gaps of
  a gigabyte or an hour, commit times that step back, and now and then a value larger than a frame. Each connection has its
  own threshold for streaming, skips a commit record that starts below its start LSN, and is refused if it starts below the slot's confirmed LSN.
- **Network links** lose, delay, repeat and reorder messages, and are cut in one direction or both.
- **Disks** keep, after a crash, any prefix of what was not fsynced: a queue's frames, and the replica's asynchronous commits. Queues with a replication factor of one can be
  lost altogether.
- **Nodes** are killed, paused, or replaced and left running as zombies.

| Invariant (P1 to P5 are the README's promises) | What it checks |
|---|---|
| `DurableOnce` (P1) | What was published stays applied, nothing is applied twice, and the source may not recycle WAL that is still needed |
| `Whole` (P2) | The rows visible at the consistent LSN equal the source's state there |
| `Forward` (P3) | The consistent LSN and its time never go back |
| `Waits` (P4) | Nothing is applied or published beyond what every queue has on disk; positions stay within the skew |
| `Throttles` (P5) | Capture reads only when there is room; flushes and batches stay within their limits; no frame is trimmed early |
| `RecoveredGate` | The gate recovered from the queues is never below an earlier gate |
| `CatchesUp` | After the faults, everything is published and confirmed to the slot, and the queues and the staging table are empty |

`Rare` lists 31 situations that the runs must reach, or the suite fails.

```
mvn test -pl core -Dtest=SimulationTest                             # 8,000 seeds: 23 s on two cores
mvn test -pl core -Dtest=SimulationTest -Dsimulation.seed=146       # replays one
mvn test -pl core -Dtest=SimulationTest -Dsimulation.seeds=250000   # -Dsimulation.first=N starts elsewhere
mvn test -pl core -Dtest='*FuzzTest' -Dfuzz.rounds=1000000
```

## Measured
Seeds 0 to 249,999 ran without a violation: 819 million events. Of the first 200,000, the fewest (153) reached a capture crash
between two frames of one value; every other situation was reached by more than 2,000.

`SabotageTest` deliberately breaks a rule in the shell, to show that the simulation notices. Over 1,000 seeds each:

| Sabotage | Runs that fail | Mostly by |
|---|---|---|
| No gate | 217 | `Waits` |
| A watermark announced before its fsync | 462 | `DurableOnce`, `RecoveredGate` |
| No fence on the queues | 148 | The core's own check of the chain; 8 showed wrong rows |
| No compare-and-set on the progress row | 474 | `DurableOnce` |
| Publishing the highest resolved LSN, not the lowest | 821 | `Whole` |
| Publishing before the sync | 500 | `Forward` |
| No skew limit | 480 | `Waits` |
| No throttle | 725 | `Throttles` |
| Publishing only when the consistent LSN can move | 385 | `CatchesUp` |

Nine lines of the core were also broken by hand, one at a time. Seven were caught within 15 seeds, and one at seed 1,558. Breaking the ninth,
which makes the first manifest after a restart of capture name every channel, passed 8,000 seeds. That line appears to be only a precaution: the parts in the
range that the restarted capture does not read are durable already.

## What was found
1. **A throttle deadlock**, in 8 of the first 1,000 runs. One queue is behind, the others fill up to the cap with parts above the gate,
   and capture restarts. Capture was throttled at once, though only further reading could have raised the gate. The cap is now ignored until the
   WAL has been read again up to the highest recovered watermark, so after a restart the queues can exceed it by what that range of WAL adds.
2. **A batch of unbounded size**, found by reading and shown by a unit test. Each small update of a row copied the row's large unchanged value,
   which was not counted: a batch meant for 100 kB held 5 MB. The simulation's limit on a batch was too loose to catch it.
3. **An insert with an "unchanged" column** was passed on as a row. The fuzzer needed 72,347 rounds, more than the suite's 50,000, so it has a
   test of its own. After the fix, a million rounds each of the decoder, the frames and the items found nothing more.
4. **Read positions in the queues need a synchronous commit of their own.** Staging a transaction larger than the cap advances no resolved LSN. So if the publisher
   commits only when the consistent LSN can move, the queues are never trimmed and capture stays throttled. That is the last row of the table above.

## Wrong guesses
- We expected that removing the gate would let readers see half a transaction. It does not: the consistent LSN is the lowest resolved LSN, and the row versions hide the rest. What
  is lost is the guarantee that every started transaction can be finished, so it is `Waits` that notices.
- The check on a batch's size first looked for "the largest row" in the WAL alone, and failed 4 of 4,000 runs in which a key update moved a larger row from
  the initial sync to another channel. It now counts those rows too.

## Not covered
Everything in `node`: threads, SQL, BookKeeper's recovery, leases. A replica restored from an old backup, and so rule 7, has only a unit
test. There is one replica server, and no schema change. Memory is judged by the bytes that leave capture and enter a batch, not on the
heap, and the size of a worker's read-ahead is not checked. `pgoutput` has no checksum, so damage that yields another valid message cannot be noticed.
