# Simulating the core

## The problem
The dangerous states need several faults in the right order: capture dies while one queue is ahead of the others, the replica
forgets a commit in the middle of a streamed transaction, a deposed worker wakes. A scenario on real processes takes seconds to
try one order, and cannot repeat it. `core` has no I/O, thread or clock, so it can be run against stand-ins that have all three under
one seed.

## Options
| | For | Against |
|---|---|---|
| A model in TLA+ | Exhaustive for small sizes | Checks the model. None of the bugs below is in the protocol as one would write it down |
| The real `node` on fake sockets and JDBC | Covers the threads and the SQL | BookKeeper, ZooKeeper and PostgreSQL would have to be faked at their wire |
| **The real `core` in a simulated shell** | About 2.5 ms a run on two cores; a seed replays it | The shell repeats how `node` drives the core, and can drift from it |

Only the third was built. It is `tidemark.core.simulation`, among `core`'s tests.

## What a run does
A seed draws the settings (1 to 6 channels; buffers, caps and batches from one byte to plenty; manifests on, off or switched;
a skew of one byte, no time, a lot or none), a log of 40 to 300 records, and some kinds of fault.

- **The source** sends real `pgoutput` bytes. Three sessions interleave, with savepoints, aborts, kept columns, key updates, gaps of
  a gigabyte or an hour, commit times that step back, and now and then a value larger than a frame. Each connection streams at its
  own threshold, skips a commit record that starts below its LSN, and is refused below what was released.
- **Links** lose, delay, repeat and reorder, and are cut in one direction or both.
- **Disks** keep any prefix of what was not synced: a queue's frames, and the replica's asynchronous commits. One-copy queues can be
  lost altogether.
- **Nodes** are killed, paused, or replaced and left running as zombies.

| Invariant | Holds that |
|---|---|
| `DurableOnce` (P1) | What was published stays applied, nothing is applied twice, and nothing still needed is released |
| `Whole` (P2) | The rows visible at the consistent LSN equal the source's state there |
| `Forward` (P3) | The consistent LSN and its time never go back |
| `Waits` (P4) | Nothing is applied or published beyond what every queue has on disk; positions stay within the skew |
| `Throttles` (P5) | Capture reads only when there is room; cuts and batches keep their bounds; no frame is trimmed early |
| `RecoveredGate` | The gate recovered from the queues is never below an earlier gate |
| `CatchesUp` | After the faults, all is published and released, and queues and stage are empty |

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

Breaking a rule in the shell (`SabotageTest`), over 1,000 seeds each:

| Sabotage | Runs that fail | Mostly by |
|---|---|---|
| No gate | 217 | `Waits` |
| A mark before its sync | 462 | `DurableOnce`, `RecoveredGate` |
| No fence on the queues | 148 | The core's own check of the chain; 8 showed wrong rows |
| No compare-and-set on the progress row | 474 | `DurableOnce` |
| Publishing the highest reach | 821 | `Whole` |
| Publishing before the sync | 500 | `Forward` |
| No skew limit | 480 | `Waits` |
| No throttle | 725 | `Throttles` |
| Publishing only when the consistent LSN can move | 385 | `CatchesUp` |

Nine lines of the core were also broken by hand, one at a time. Seven were caught within 15 seeds, and one at seed 1,558. The ninth,
which makes a new attempt's first manifest name every channel, passed 8,000 seeds. It appears to be only caution: the parts in the
range that the attempt does not read are durable already.

## What was found
1. **A throttle deadlock**, in 8 of the first 1,000 runs. One queue is behind, the others fill the cap with parts above the gate,
   and capture restarts. It was throttled at once, and only reading on could have raised the gate. The cap now does not count until the
   log has been read again up to the highest recovered mark, so a restart can exceed it by what that stretch of log adds.
2. **A batch without a bound**, found by reading and shown by a unit test. Each small update of a row copied the row's large kept value,
   uncounted: a batch meant for 100 kB held 5 MB. The simulation's bound on a batch was too loose to see it.
3. **An insert with an "unchanged" column** was passed on as a row. The fuzzer needed 72,347 rounds, more than the suite's 50,000, so it has a
   test of its own. After the fix, a million rounds each of the decoder, the frames and the items found nothing more.
4. **Cursors need a synchronous commit of their own.** Staging a transaction larger than the cap moves no reach, so a publisher that
   commits only when the consistent LSN can move leaves capture throttled for ever. That is the last row of the table above.

## Wrong guesses
- Removing the gate was expected to tear reads. It does not: the consistent LSN is the lowest reach, and the versions hide the rest. What
  is lost is that every started transaction can be finished, so it is `Waits` that notices.
- The bound on a batch first measured "the largest row" in the log alone, and failed 4 of 4,000 runs in which a larger row from
  the initial copy was handed over. It now counts those rows too.

## Not covered
Everything in `node`: threads, SQL, BookKeeper's recovery, leases. A replica restored from an old backup, and so rule 7, has only a unit
test. There is one replica server, and no schema change. Memory is judged by the bytes that leave capture and enter a batch, not on the
heap, and the size of a worker's read-ahead is not checked. `pgoutput` has no checksum, so damage that yields another valid message cannot be noticed.
