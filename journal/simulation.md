# Simulating the cluster

## The problem
The dangerous states need several faults in the right order: capture dies while one queue is ahead of the others, a gate that has been replaced
wakes up, a copy returns with an old disk while a head is being switched. A scenario on real processes takes seconds to try one order, and cannot
repeat it. `core` has no I/O, thread or clock, so it can be run against simulated ones, all driven by one random seed.

The first simulation had one replica server and a gate written for the test. So it reached none of the decisions about trimming, rebuilds,
heads and elections, and a black-box fault test found two defects there. Those decisions are now in `core.controller` and `core.election`, and the
simulation runs that code.

## Options
| | For | Against |
|---|---|---|
| A model in TLA+ | Exhaustive for small sizes | Checks the model. Few of the bugs below are in the protocol as one would write it down |
| The real `node` on fake sockets and JDBC | Covers the threads and the SQL | BookKeeper, ZooKeeper and PostgreSQL would have to be faked at their wire |
| **The real `core` in a simulated shell,** which stands in for `node` | Milliseconds a run; a seed replays it | The shell duplicates how `node` drives the core, and can drift from it |

Only the third was built. It is `tidemark.core.simulation`, among `core`'s tests. The production code in it is `Controller`, `Candidate`, `LeaderLease`,
`HeadReopening`, `Capture`, `PgOutput`, `CatalogUpdater` and `Worker`, with all that they use.

## What a run does
There are two kinds of run, because the pipeline's bugs need dense faults and the cluster's need time for a lease to expire.

| | `PIPELINE` | `CLUSTER` |
|---|---|---|
| Replica | One server | One or two sites; each one server, or 1 or 2 shards of 1 or 2 copies behind 1 or 2 heads |
| Faults | For 0.5 or 1.5 s, every 30 to 250 ms | For 8 or 16 s, every 0.3 to 4 s |
| Election timeouts | A fifteenth of the product's, so there are false alarms too | The product's |
| Queues | Caps from one byte; a replication factor of one can be lost altogether | Redundant |

A third kind, `RESTORES`, was added later. It has the sites of `CLUSTER`. Its queues are lost, or go back to an image together with all other disks but the
source's, and its sites begin or cease to wait for closed tables. In `SOME_DISKS` any of those disks go back, each to an image of its own, though the queues and ZooKeeper go together.
Old queues then run for up to 3 s beside copies that are ahead of them, and are replaced. In 1,400 seeds it found [two heads with one epoch](bugs/a-restored-zookeeper-gave-two-heads-one-epoch.md)
and [a site that went back](bugs/a-lost-resync-let-a-waiting-site-go-back.md). It changes no file, and moves no address.

`REBUILDS` has two or three shards, loads that take up to 16 s, and a source that writes for 48 or 96 s. Shards are lost, also during a resync, moved rows are
dropped, and loads hang. In `SPARES` one spare copy is filled from the source while its peer is slow, and nothing else fails.

The seed also chooses 1 to 6 channels, 1 to 3 candidates for the gate and for capture, the sizes of buffers and batches, the in-step skew, whether a
site waits for closed tables, and which kinds of fault occur.

- **The source** sends real `pgoutput` bytes. Three sessions interleave, with savepoints, aborts, unchanged TOAST columns, key updates, gaps of
  a gigabyte or an hour, commit times that step back, and values larger than a frame. Tables are truncated, renamed, closed on request, and rewritten
  so that every row changes without a trace in the WAL. Closed tables are resynced while they are being written.
- **Copies and heads** follow their SQL: `publish.sql`, `guard()`, `shard-guard.sql`, the fence, the head's two tokens and its lease. A crash keeps any prefix of
  the asynchronous commits. A server can also return with an old disk or an empty one.
- **Connections** are ordered, and a statement that its client has given up on may still run much later. Paths are cut one way or both, and any set of machines can be partitioned off.
- **Processes** are killed or frozen. A frozen leader wakes up as a zombie, and works on until it learns of its successor.

The invariants assume a reader who asks every server at every instant.

| Invariant | What it checks |
|---|---|
| `DurableOnce` | What was published stays applied, nothing is applied twice, and the source may not recycle WAL that is still needed |
| `Whole` | Each copy at its own LSN, and each head at its LSN, shows the source's rows and table names |
| `ClosedTables` | A table that was closed refuses until its rows are right again; a site that waits never shows an LSN with a closed table; a moved row is taken for lost only if a fault has dropped one of its commit |
| `Forward` | A copy's consistent LSN and its time never go back while it keeps its disk |
| `ReadsNeverGoBack` | No server of a site answers with less than any has answered before, whatever happened to the disks |
| `OneHeadServes` | Two heads never both get an answer from a copy. Both may hold a lease |
| `Waits`, `RecoveredGate` | Nothing is applied beyond what every queue has on disk, and a recovered gate is never below an earlier one |
| `InStep` | On every copy, read or not, the channels stay within the skew |
| `Throttles` | Capture reads only when there is room; flushes and batches stay within their limits |
| `NoNeededFrameTrimmed` | No frame is trimmed before every copy has it durably, unless that copy stood still for the give-up time, waited for a moved row, or lost its disk |
| `AnswersAfterRestart` | A site that has what it published answers within 5 s of being up, whatever its backlog, if the gate or the copies have not restarted too |
| `AnswersWhenCutOff` | So does a site with one server or one head that has lost the gate |
| `RebuildsEnd` | Unless another disk is lost, no shard is filled from the source apart from the others twice before its site answers again. A moved row that a fault drops excuses one more fill of the shard that waits for it, if no other was filled apart |
| `IntactShardsStay` | In `SPARES`, where one spare copy is filled from the source beside a slow peer, no copy of another shard is emptied |
| `CatchesUp` | After the faults every copy catches up, every table and site opens, and the queues and staging tables are empty |

`Rare` lists the situations that the runs must reach, or the suite fails.

```
mvn test -pl core -Dtest=SimulationTest                                                        # 4,000 + 2,000 seeds
mvn test -pl core -Dtest=SimulationTest -Dsimulation.seed=CLUSTER:146 -Dsimulation.trace=true  # replays and prints one
mvn test -pl core -Dtest=SimulationTest -Dsimulation.seeds=50000                               # -Dsimulation.first=N starts elsewhere
mvn test -pl core -Dtest='*FuzzTest' -Dfuzz.rounds=1000000
```

Any change to the simulation or the core gives the seeds other runs, so the numbers below name runs of the code as it was then.

## Measured
A `PIPELINE` run has about 6,000 events, and a `CLUSTER` run 18,000 in 18 s of simulated time. On four cores of a busy machine, 40,000 of the first took 102 s, and 30,000 of the second 205 s.
Three of those 70,000 runs failed; they are described below. This many of the 30,000 `CLUSTER` runs had:

| Gate failover | Capture failover | Two leaders at once | Head switch | Two heads with leases | Copy given up | Rebuild from a peer | From the source | Reopening without a gate | Finished resync |
|---|---|---|---|---|---|---|---|---|---|
| 9,483 | 4,466 | 8,809 | 7,823 | 1,325 | 4,676 | 10,540 | 7,399 | 1,162 (head), 717 (server) | 11,066 |

## Planted bugs
`SabotageTest` plants each bug of `Sabotage` in the simulated servers or at the controller's edge, and requires a named invariant to catch it within the
suite's seeds. Every invariant has at least one. Others were planted by hand in the production code, and run on `CLUSTER` seeds 0 to 999 (at `8fe7539c`; any change of the simulation changes its seeds):

| Planted in the product | Runs that fail | First seed | Caught by |
|---|---|---|---|
| The in-step limit counts from the site's LSN, as it [once did](in-step.md#the-limit-is-each-copys-own) | 75 | 4 | `InStep` |
| A restarted server must reach the gate, as it once had to (`publishedAtMost` knows no bound) | 40 | 11 | `AnswersAfterRestart` |
| A new head waits neither for the fence nor for the old lease | 10 | 129 | `OneHeadServes` |
| A new leader underestimates its predecessor's lease by 2 s | 3 | 96 | `OneHeadServes` |
| A restarted server opens without reaching its target | 128 | 6 | `ReadsNeverGoBack` |
| The queues keep nothing for a copy that is away | 123 | 2 | `NoNeededFrameTrimmed` |
| In-step mode waits for a shard that is being rebuilt | 19 | 6 | `CatchesUp` |

The controller was written with the second already fixed, so its failing seeds come from putting the old behaviour back. Likewise, without `HeadReopening`,
5 of the first 600 seeds fail `AnswersWhenCutOff`, the first being 66.

## What was found in the cluster
Each was fixed in the product. "Runs" is how many of how many failed that way.

| What went wrong | Runs | The fix |
|---|---|---|
| **Two heads answered, and reads went back.** A gate was cut off with its head, and replaced. Its successor then restarted without ZooKeeper, and acknowledged the old gate's heartbeats, so that gate renewed the old head's lease | 28 of 8,000 | A candidate's answers count only once it has read a term from ZooKeeper (`LeaderLease`) |
| **The same, by an old disk.** Within the old head's lease, a copy returned with a disk from before the switch, and so with the old fence | Most of 34 of 4,000 | For 3.3 s after its start, a copy refuses heads until a gate that has confirmed its term fences it (`trusted_fence`) |
| **In-step mode in time stood still.** A shard that was rebuilt from the source knew no time for its snapshot's LSN, and kept an old one. That held the other shards back until more WAL was read | 4 of 2,500 | A worker takes a later time for the same resolved LSN |
| **A copy stayed empty for good.** A deposed gate's rebuild emptied it late, and the leader's session, which only sent pings, noticed nothing | 1 of 8,000 | Emptying a copy ends the gates' sessions |
| **Needed frames were trimmed.** A deposed gate compared its old queue positions with the trimmed queues, gave a healthy copy up, and told capture | 1 of 8,000 | The term is confirmed after the queues' first frames are read |
| A waiting site published an LSN with closed tables, under an old catalog. A copy filled from the source keeps its tables closed for longer, and its catalogs displaced the others' | 1 of 12,000 | `PublishedCatalogs` keeps an entry at the very LSN of the closing |
| A waiting single server, rebuilt from a site that does not wait, opened at an LSN with a closed table | 2 of 2,500 | It opens once the table does |
| The skew was exceeded after an old disk: the gate raised the limit after the workers had checked it, and before it had noticed the restart | 1 of 10,000 | Workers cap the limit until a gate has published on that server (`MaxSkew.ceiling`) |
| A copy that was built from a waiting single server lacked its durable LSN, so its channels showed more than the skew | 1 of 2,500 | That LSN is copied too |

The first two needed a fault that was written for them, after we had suspected them from reading the code. The rest came by chance.

Two things differ from the simulation of one server. Reports between nodes are no longer duplicated or reordered, since each link is one TCP connection.
And a capture that is not fenced must now be caught by `RecoveredGate`, where it was `Whole`.

**Not fixed:**
- If the gate and a site's servers all restart, as when one machine loses power, nothing remembers what was published. The site then opens only when it has
  reached the gate, and not at all while capture is down. `AnswersAfterRestart` does not demand more.
- **At `e5e830a6`, `CLUSTER:8578` fails `AnswersAfterRestart`.** Later changes of the simulation have moved that seed, and not removed its cause, so `StagedFaultsTest` stages it by hand. A single server has been given up, and its rebuild from the source waits for capture, so it still has its old state. It
  restarts just then. The gate has no session with a copy that is being rebuilt, so the server refuses readers until the rebuild has ended or failed.

## What was found in the pipeline
1. **A throttle deadlock**, in 8 of the first 1,000 runs. One queue is behind, the others fill up to the cap with parts above the gate,
   and capture restarts. Capture was throttled at once, though only further reading could have raised the gate. The cap is now ignored until the
   WAL has been read again up to the highest recovered watermark, so after a restart the queues can exceed it by what that range of WAL adds.
2. **A batch of unbounded size**, found by reading and shown by a unit test. Each small update of a row copied the row's large unchanged value,
   which was not counted: a batch meant for 100 kB held 5 MB. The simulation's limit on a batch was too loose to catch it.
3. **An insert with an "unchanged" column** was passed on as a row. The fuzzer needed 72,347 rounds, more than the suite's 50,000, so it has a
   test of its own. After the fix, a million rounds each of the decoder, the frames and the items found nothing more.
4. **Read positions in the queues need a synchronous commit of their own.** Staging a transaction larger than the cap advances no resolved LSN. So if the publisher
   commits only when the consistent LSN can move, the queues are never trimmed and capture stays throttled.

That first simulation ran seeds 0 to 249,999 without a violation (819 million events). Of nine lines of the core that were broken by hand, seven were caught within 15 seeds and one at seed
1,558. The ninth, which makes the first manifest after a restart of capture name every channel, passed 8,000 seeds, and appears to be only a precaution.

With resyncs added, 2 of 40,000 `PIPELINE` runs found that **a replay skipped changes after the queues were lost.** A channel's ordinal counted the deferred changes that it had
replayed. New queues bring streamed chunks again, but not those, so the worker skipped as many further changes or barriers. The ordinal no longer counts them (`ReplayTest`).

## Wrong guesses
- We expected that removing the gate would let readers see half a transaction. It does not: the consistent LSN is the lowest resolved LSN, and the row versions hide the rest. What
  is lost is the guarantee that every started transaction can be finished, so it is `Waits` that notices.
- The check on a batch's size first looked for "the largest row" in the WAL alone, and failed 4 of 4,000 runs in which a key update moved a larger row from
  the initial sync to another channel. It now counts those rows too.
- `AnswersAfterRestart` first demanded an answer from any site that had kept its disks. But a proposal whose answer was lost must count as published, and
  after a restart of everything there is no witness. The invariant now names both conditions.
- Four apparent bugs were the shell's: it numbered a worker's commits from zero, gave out capture's epoch without a compare-and-set, let an abandoned
  connection consume a catalog, and published a time without the withheld one. Each was corrected to what `node` does.

## Not covered
Everything in `node`: threads, SQL, BookKeeper's recovery, and ZooKeeper's own elections and disks. The steps of a table resync, of a rebuild, and of `ServerReopener` are written
a second time here, so a bug in their originals goes unseen. There is one capture partition, no pause or promotion, no table that fails on the replica (quarantine), and no
column ever changes. A read takes no time, so long transactions, schema markers and hung readers are not checked. Clocks have different origins but do not drift. Memory is judged by the bytes
that leave capture and enter a batch, not on the heap. `pgoutput` has no checksum, so damage that yields another valid message cannot be noticed.

## A second loss is no turn
At `REBUILDS:11375` a shard has just been filled from the source when a fault drops a moved row that it needs. It would close the table after ten seconds. But `apply.give-up` is 1 s, and at the cap it holds up a second site,
so it is given up and filled alone once more. `RebuildsEnd` counted that as a turn, though the other shard was intact throughout, and no rebuild had caused the wait.

The system could pass only by holding up the second site beyond `apply.give-up`, or by [emptying the intact shard](bugs/intact-shards-were-refilled-with-one-that-lacked-frames.md), which `RecoveryPolicyTest` forbids.
So the invariant now counts such a row as it does a lost disk, but more narrowly: once, for the shard that waits for that very row, and only if no other has been filled apart by then.
A review found the first version of this too lenient. With the rule against turns taken out, the old invariant fails 66 of 1,623 seeds and this one 63; in the other three one shard is filled twice after its own dropped row.
It still finds [the bug at `REBUILDS:11899`](bugs/shards-that-all-lacked-frames-were-filled-one-by-one.md) if that fix is taken out.
