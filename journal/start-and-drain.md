# A quicker start, and what limits a drain

## The problem
Ten million rows of `bank` drained at 1.3 to 1.6 times a standby's rate, and the goal was 2. The standby takes 23.5 s, so that leaves 11.7 s. Four of ours passed before the first visible commit,
and apply's JVM was [paused for 31%](draining.md) of the rest.

**The roofline.** With a start of 2.5 s, the replica has to take 1.1 million rows a second from its first batch on. Plain tables, with no undo, [took 1.37 million](replica-layout.md).

Figures are **single runs** on a quiet machine with 32 cores, unless they say otherwise. [`watch.py`](experiments/draining/watch.py) took those of the drains. [Another entry](figures-of-row-versions.md) has the repeated runs.

## The start
We sampled every thread's stack through a restart of capture, and expected a timer or two. There is none. It is a chain of some sixty steps, each of which runs its code for the first time.

| A capture node's restart on `bank`, until a commit is visible | s |
|---|--:|
| As it was | 4.0, 4.3, 4.5 |
| **Its classes loaded and verified by four idle threads** (`ClassPreloader`) | 3.6, 3.6 |
| An archive of those classes | 3.4, 3.4 |
| An AOT cache | 3.0, 3.1 |
| Transparent huge pages | 4.4 |

An archive fits one build of Java, and needs a place and a moment to be made. A list of names needs neither, and gains nearly as much. It was used from eight processors on.

**The list was removed again.** Its 500 lines were a copy of which classes a start happened to load, and no test could tell when a new class was missing from them. That gives up the table's 0.4 to 0.9 s; the start was not timed again.
`94ff4fc9` has the code, and `experiments/draining/classes.py`, which wrote the list. The figures below were taken with it.

| Also built | Why | Gain by itself |
|---|---|---|
| The log and Java's trust store are set up beside the command line | ZooKeeper's client reads the certificates, even without TLS | Not timed. They were 0.65 s of the main thread on four busy cores |
| The catalogs are compared while the stream is being checked (`CatalogWatch.compareAhead`) | The first look began only when a commit waited for it | Not timed. That look was 0.75 s on `core`, on the same cores |
| The capture of `run` waits for its own bookie | It failed up to three times, each with a pause | Not timed |

| Seconds since the start, on `bank` | Before | With all four |
|---|--:|--:|
| The node has started | 1.5 | 1.2 to 1.3 |
| The queues are taken over | 2.6 | 1.9 to 2.1 |
| The source has passed its check | 3.3 | 2.6 to 2.8 |
| The first commit is visible | 4.3 | **3.0 to 3.1** |

Later, a sample of a start on `core` had the main thread wait 0.25 s for the log. Reading `logback.xml` and compiling its pattern took 270 to 350 ms of CPU; `LogSetup` does the same in code in 71 to 78 (four runs each, on a busy machine).
In that sample, which slowed the start to 4.4 s, the node had started at 1.4 s and began to check the source at 3.1. The first WAL was decoded at 3.7, and the first look was over at 4.1.
Warming BookKeeper's settings and Netty's event loop beside the command line could save 0.14 s more, by their CPU, and was not built.

**The goal of 2.5 s is missed.** What is left is libraries that initialize themselves, some 1,800 lambdas and their forms that are linked one by one, and the interpreter. Only an AOT cache removes those, and we did not try one on top of this.
Opening the stream before the queues are fenced would save about 0.4 s, but it is checked against the queues' last frames.

**On 1,000 tables,** `run` restarts in 4.0 and 4.2 s, where the goal is 5. Its first start takes 19.7 s, where the goal is 15. No step stands out:

| The checks, and the node's start | The checks again, by capture | Publishing, the slot and its catalogs | Creating, copying, indexing and analyzing | Opening |
|--:|--:|--:|--:|--:|
| 3.7 | 2.0 | 4.0 | 8.6 | 1.4 |

Each table takes eight transactions on the replica, and a dozen statements on the source. Taking small tables fifty at a time would be the next step.

## An archive that the launcher makes
The JVM can write an archive of its classes when it exits (`-XX:+AutoCreateSharedArchive`), which would be one line in the launcher. We timed restarts of `run` on three idle tables with [`rig.sh`](experiments/ddl-cost/rig.sh),
in turn, on `650738b3` and Java 25. They had **four cores of a busy machine,** so `ClassPreloader` was off.

| | Until a commit is visible, s | The stop that writes it, s | Size, MB |
|---|--:|--:|--:|
| No archive | 7.3, 7.4, 7.4 | 0.4 | |
| The automatic archive | 5.7, 4.8, 4.9 | 4.1 | 61 |
| The same, left by a process that ended early (`--version`) | 10.7, 7.2, 6.9 | | 4 |
| An AOT cache | 8.9, 5.3, 4.4 | 12.9, after a start of 14.2 | 91 |

So the archive saves a third on few cores. On 32, an archive was only [0.2 s ahead](#the-start) of `ClassPreloader`, which also helps a first start. **The launcher does not make one:**

| Case | What happens | Remedy |
|---|---|---|
| Its folder is missing | A command that succeeded exits with 1 | A check beforehand, which cannot foresee a full disk |
| The file is cut short | It is made again | None needed |
| It has zeros inside, as a power cut might leave | **Every start ends with SIGSEGV** | `-XX:+VerifySharedSpaces`, which worked |
| Any start with it | Five lines of errors on the standard output, because of our `--add-opens` | Silencing that log |
| Java 17 | It makes none, and gives up the JDK's own archive | Asking for the version |
| The first process ends early, as on a mistake in its settings | Its archive gains nothing, and is never replaced | Only the node knows whether it got far enough |
| The first stop | It takes longer than the 3 s that the manual promises | None |
| The first process is killed | No archive is written, so the restart after it gains nothing | None |

The launcher would also need a folder that only this user can write, since the JVM trusts the file as code. It does not know the data directory.
So an archive stays [the operator's choice](../docs/operating/sizing.md#memory-and-disk).

## The JVM's pauses
A young JVM's heap shrank to 44 MB at its first marking, and G1 lets it grow again only when pauses take 8% of the time. And each read of 640 kB was a humongous object, which started another marking.

| Draining `bank` from PostgreSQL | Apply's pauses | Their share of its time |
|---|--:|--:|
| As it was, from the queues | | 31% |
| A young generation of 40% at least, a heap that never shrinks, and regions of 2 MB | 141 | 10% |
| **That young generation, a heap that grows at 2%, and regions of 4 MB** | 81 | 6% |

The larger regions also [ended the failure](bugs/a-large-row-found-no-room-in-a-split-heap.md) that had kept such options out. A busy node now keeps more of its heap resident.

A frame is still read with three copies. They are a quarter of what apply allocates, but two of them die at once, and a pause costs only what survives.

## What limits the drain
The pauses were not the limit: the rate stayed at about a million rows a second. **The replica's WAL insertion is.**

| `bank` | Thousand rows/s, in the best seconds | Connections on a processor | Waiting for `WALInsert` | For a page's lock |
|---|--:|--:|--:|--:|
| 24 connections | 1,000 | 11 to 13 | 3 to 5 | 2 |
| 40 connections | 950 | 11 | 13 | 4 |

A row makes two WAL records. Of those, 48% are index entries, 15% undo rows, 15% the updates themselves, 15% the collector's deletes and 5% pruning. PostgreSQL has eight locks for inserting them, and a backend that finds its lock taken sleeps.
So 10.1 million rows need 10 s after a start of 3 and a slow first second, which is 1.7 times a standby at best.

| Tried | Result |
|---|---|
| Three printing threads, and 6 MB between them and the reader | Capture went from 1.03 to 1.12 million rows a second, and the drain not at all. Not kept |
| A heap of 1 GB, which doubles a backlog's batches | No faster. In a sample of 1.5 s, 82% of the updates left their page, against 3%. We take the cause to be that an open batch keeps every page from being pruned |
| No collector, to see what deferring it could gain | No answer: the host took processors away during that run and its control |

## Before and after
Three runs each, with the same commands but on two machines of one kind. The later commit also has [the quicker schema changes](ddl-beside-rows.md).

| | `10e41b62` | `c021496a` |
|---|--:|--:|
| `bank`: drain, thousand rows/s | 702, 563, 620 | 734, 660, 648 |
| The standby | 435, 433, 412 | 457, 462, 443 |
| The start, s | 3.9, 4.4, 4.0 | 2.8, 3.3, 3.2 |
| Lag p50; p99, ms | 15.0, 14.9, 15.8; 30, 31, 32 | 16.2, 18.1, 17.3; 33, 38, 39 |
| `core`: drain, thousand rows/s | 330, 335, 333 | 377, 383, 365 |
| The standby | 256, 208, 249 | 266, 254, 259 |
| The start, s | 5.5, 5.1, 5.7 | 4.1, 3.6, 3.7 |
| Lag p99, ms | 1,306, 844, 845 | 614, 407, 490 |
| The batch: worst lag; the source's commit p99, ms | 807, 1,331, 2,765; 451, 954, 2,720 | 1,895, 3,918; 1,597, 3,817 |

The standby was quicker too, so on `bank` the ratio has not moved. **The lag of `bank` is higher than it was,** and the replica takes 4.0 cores for 3.5. We did not find out whether that is the machine or the code.

## What the source keeps
64 connections commit as fast as they can, on the 32 processors that everything shares.

| | Transactions/s | Share | The source's cores | Those of Tidemark and its replica |
|---|--:|--:|--:|--:|
| Alone | 27,580 | | 11.3 | |
| With capture and the queues, while apply is paused | 25,611 | 0.93 | 11.4 | |
| With all | 23,682; 23,887 | 0.86 | 10.1 | 5.5 |

So half of the loss is the replica's work, which does not touch the source. **It is not the disk,** as we had thought: a loop of `fdatasync` kept 96% or more of its rate beside another that synced as the bookie does, whether that file was sparse or filled.
On a disturbed host, never advancing the slot seemed to gain 4%, and a rarer second reading and note of commits 3%. Both are within that run's noise.

**The slot's pace fed on itself.** An advance rereads the WAL of about two pauses, and the pause was fifteen times the advance. By our arithmetic both ran into the ceiling of 5 s at the bank's load. The source then held a snapshot for half a second,
and a new capture read ten seconds of WAL again. A longer pause saves work only while `restart_lsn` stands still, so only then is it longer now. The gain for the source did not show above the noise.

## A lost connection
It counted as the physical decoder giving up, so the next stream began with the walsender. That sees no DDL without a trigger, and its handover had an open batch written again. Two losses in a row are now excused (`HandoverPolicy`).
A third counts as before, since the decoder's connections may be the only ones that fail.

## Wrong guesses
- That the JVM's pauses cost their share of the rate. The connections were waiting for each other anyway.
- That the young generation had caused the failure for lack of memory. It came again without that option.
- That the bookie's syncs slow the source.
