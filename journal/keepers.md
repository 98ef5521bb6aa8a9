# Keepers of the WAL

**Problem.** Tidemark could not be synchronous. In a trial on four cores, killing the source lost 15 to 1,914 commits that had returned.

## The design, and the one that was not built

That trial had both. Latency is a commit's p50 with 16 clients; the others are the longest commit at 500 a second.

| | Commits wait for the gate | Keepers | Three `pg_receivewal` |
|---|--:|--:|--:|
| Latency | 9.8 ms | 3.1 ms | 3.0 ms |
| Capture killed | 2.9 to 4.5 s | 0.1 to 0.5 s | |
| A handover; full queues | A deadlock; a hang | 0.1; 0.3 s | |

The gate's one advantage is that it confirms nothing undecodable. Keepers have to make the tail decodable without the source, which is most of what follows.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Whose catalogs decode the tail | Each keeper reads them by SQL, whenever the slot has moved by 64 MB | Capture's stored catalogs are an unsynced cache, and are missing whenever the walsender decodes. Following them on each keeper would parse all WAL three more times |
| The slot | Temporary. It only keeps a name from counting twice | A lasting slot of a dead keeper fills the source's disk, is lost in a failover, and is dropped by Patroni. The logical slot retains all that a keeper needs |
| What to trim by | The logical slot, as the source shows it | The gate would need a link, and unreplicated queues can be lost above the slot |
| A full disk | Drop the oldest WAL, go on confirming, say "unprotected" | Waiting deadlocks: the open transaction that holds the oldest WAL cannot commit. Waiting only when capture can still help would make full queues stop the bank |
| Finding the end after a loss of power | One entry with a checksum for each sync | A header with the end dirties a second page in each sync. PostgreSQL's own segments need a parser and a known record boundary |
| Group commit | One thread reads while another syncs, and they take turns | The trial asked the driver's stream what was available. Under TLS that shows only what is decrypted already, so each message would get its own sync |
| Where the tail goes | Through capture into the queues | Writing to the replica from the command would be a third way to apply, for each layout |
| An old disk | The heartbeats that bookies have on the replica | "Counts only if it has streamed since its start" makes a promotion after a blackout impossible |
| Too few keepers | Refuse before any fence | Promoting and then exiting with 1 cannot be taken back when the missing keeper returns |
| A switchover | Refused while a list names keepers | The old primary becomes a replica whose commits would hang. Confirming there without keeping would weaken the operator's setting in secret |

Only the source's last rule matters. A commit that was acknowledged under a weak one is in the keepers' WAL all the same, if that reaches the LSN at which they first saw the strong one.

The tail has no look at the source. Unreported DDL closes its tables by what the decoder saw, and every sequence that the tail logs gets a mark with its lowest and highest value.
Both are early commits, since those are stored, and a second attempt at the tail must write the same barriers.

## What the simulation found

`KeeperSimulationTest` has one to five keepers under restarts, old and empty disks, full disks, changed lists, failovers and restores. It catches eighteen planted bugs. It had missed [three faults](bugs/a-restored-source-could-take-the-keepers-commits.md), since its restored source never ran on, lost its slot or was followed by capture, and it had no sessions.

- **While it was being written:** a keeper that lags when the source is restored cannot tell that from a restart. It follows the new history, and may become the longest. Capture now compares the keepers' WAL first.
- A keeper that had just started over took its first sight of the list for a change, so a promotion refused for nothing (`COMPLETE:13`).
- A source that the keepers refused ran on without the list, and then got it back. The LSN of that change was of another history, and below the keepers' end (`HONEST:624`).

## Disasters on real processes

**200 random disasters on one commit, `f6f9897ea`: each promotion claimed every commit and had them,** of 297,000 transfers. None stalled. Without keepers the same test lost 3,376 commits.
They had seeds from 7000, and 200 to 1,200 transfers before the fault, on a machine with a load average of up to 320. A second run beside it, from 6000, had passed 23 when it was stopped, with two under way.
The disks' images were in memory. After that commit only the look at the source's settings has changed.

| Of the 200 | |
|---|---|
| The replica | 161 of real tables, and 39 of `versions` |
| The source | 47, 48, 55 and 50 of PostgreSQL 15 to 18; 28 by TLS |
| Keepers | Three in 101, and one in the rest |
| One node, just before | 63 lost their power and came back, 15 were frozen, 14 restarted, 18 lost with their disks, and 17 came back empty |
| The disaster | In 111 every node and the replica lost their power. In 28 the source ran on through the promotion |

**Before that, 221 over four commits, with 100 to 500 transfers: none lost a returned commit, or claimed too much.** In 219 the promotion claimed every commit and had them, of 231,000 transfers in all. In two it stalled behind
[a frozen gate's collector](bugs/a-frozen-gates-collector-blocked-every-schema-change.md); those seeds are among the 219 after the fix. Without keepers, the suite's control lost 1,747 and 1,927 commits in two runs.

```sh
./run-tests 'DisasterTest#noCommit*' -Ddisasters=200 -Ddisasters.seed=7000
```

| Commit | Seeds from | Passed | Stalled | Under way when the run was stopped |
|---|--:|--:|--:|--:|
| `d6abbdd90` | 2000 | 59 | 1 | 2 |
| `33d85322b`, with a keeper's login beside a closed database | 3000 | 40 | 1 | 3 |
| `97ddf077a` | 4000 | 94 | | 4 |
| `98fe3d43e` | 5000; 2042 and 3025 again | 26 | | |

| Of the 219 | |
|---|---|
| The replica | 181 of real tables, and 38 of `versions` |
| The source | 49, 57, 62 and 51 of PostgreSQL 15 to 18; 28 admitted nobody without TLS |
| Keepers | Three in 107, and one in the rest |
| One node, just before | 58 lost their power and came back, 25 were frozen, 18 restarted, 18 lost with their disks, and 10 came back empty |
| The disaster | In 136 every node and the replica lost their power. In 32 the source ran on through the promotion |

**The power.** Each node and the replica have an ext4 file system of their own (`LoopDisk`). The processes are frozen, the file system is shut down without a flush, and a copy of its image is mounted.
That loses the page cache, and not a disk's own cache. With the keeper's `fdatasync` taken out, the suite's blackout fails: the keepers have next to no WAL, and the promotion refuses.

**The cost** fell from about 90 core-seconds a round to 65, with the archive of classes, more rounds of one node, and a load that goes by transfers: a batch of 20,000 rows for every 600, a migration for every 150, and one of each just before the disaster.
By the clock, a busy machine had got twenty batches in a round. The profile is flat, and most of it is starting JVMs. Promoting copies of one cluster's disks would be three times cheaper by our estimate, but gives only blackouts, and was not built.

An earlier 30 rounds only killed processes. Three of them made the promotion refuse at a load average of 200, since it gave capture 40 s to recover the queues. It now waits for three minutes.

**A disk that is full to its last block** (`KeeperTest`): the only keeper confirmed 120 MB beside an open transaction, across a restart of its node, and the source was protected again once there was room.
`KeeperTest` also follows a failover and a switchover on real tables.

## What they cost

### At the bank's load
Three runs of `d6abbdd90` on 32 quiet cores, with fresh servers and seeds, PostgreSQL 18, fsync on, one disk, and the source in a network namespace. The workload is `bank` at 25,000 transactions a second on 16 connections, for 10 s after 9 of warm-up.
A commit's time counts from when it was due. Flat out is 200,000 transfers on 64 connections, each with its own flush, which is why it is below the pipelined load. Tidemark replicates to real tables beside keepers and `pg_receivewal`, with capture on a node of its own. **It does not run beside the standby,** which so has the disk nearly to itself.

```sh
java -cp '.build/lib/*' journal/experiments/keepers/AtTheBanksLoad.java /usr/lib/postgresql/18/bin/pg_receivewal 25000 receivers keepers faults   # and: 25000 standby
```

| Commits wait for | p50, ms | p99, ms | Flat out, a second |
|---|--:|--:|--:|
| **Two of three keepers** | 5.50, 5.47, 4.96 | 31, 24, 23 | 16,402, 14,963, 16,671 |
| Two of three `pg_receivewal` | 4.86, 4.99, 4.58 | 31, 35, 26 | 17,132, 15,838, 15,943 |
| Keepers over those | **1.13,** 1.10, 1.08 | | 0.96, 0.94, 1.05 |
| One standby | 3.04, 2.77, 3.02 | 11, 10, 11 | 20,563, 22,102, 22,502 |

All kept the rate. The median misses the goal of 10% in one run, and only just meets it in another. But the keepers always came second, on nodes that had just been started again. [Taking turns](#in-turns-and-traced), they meet it.

| The longest commit, ms (goal: 500) | |
|---|--:|
| A keeper's node is frozen | 25, 36, 27 |
| It is killed | 44, 36, 28 |
| It comes back | 67, 72, 82 |
| A handover to the walsender | 42, 31, 21 |
| The queues fill up, and stay full | 59, 54, 56 |

The handover was for a `tsquery`, which has a printer since. The script now takes an `isbn13`, and has not been run so.

### In turns, and traced
The same load and machine. The nodes stay up and are warm, and the ways take turns of 4 s, two each in a run. A keeper is kept out by taking its slot's name.
`f34a7b543` has one thread that reads and one that syncs. In `f6f9897ea` the thread that receives WAL syncs it, while the other reads on (`WalPump`).

```sh
java -Drounds=2 -cp '.build/lib/*' journal/experiments/keepers/AtTheBanksLoad.java $PGBIN/pg_receivewal 25000 turns
```

| A commit's p50, ms | Before, run 1 | Before, run 2 | After, run 1, in which the host withheld cores | After, run 2 |
|---|--:|--:|--:|--:|
| Keepers | 4.54, 4.48 | 4.32, 4.67 | 6.11, 5.57 | 4.26, 4.51 |
| Three `pg_receivewal` | 4.80, 6.05 | 4.16, 4.35 | 5.86, 5.86 | 4.38, 4.48 |
| **Keepers over those** | 0.95, 0.74 | 1.04, 1.07 | **1.04, 0.95** | **0.97, 1.01** |
| All six stream, and commits wait for the keepers | 5.92, 6.40 | 5.50, 5.28 | 7.17, 9.98 | 5.41, 5.28 |
| The same, for `pg_receivewal` | 5.50, 5.44 | 4.70, 5.15 | 6.69, 7.20 | 4.86, 4.86 |

`trace.py` recorded one receiver's system calls for 2 s in each run. The cells have the range of the medians, and then of the means, in µs.

| From receipt to confirmation | Keeper, before | Keeper, after | `pg_receivewal` |
|---|--:|--:|--:|
| Until the write begins | 14-15; **55-63** | 12-17; **33-38** | 4; **7-10** |
| The write, over zeros in both | 11; 15-16 | 10-12; 15-16 | 15-17; 23-25 |
| The sync | 443-446; 534-552 | 393-488; 468-605 | 427-477; 503-609 |
| The confirmation | 42-45; 54 | 40-45; 52-54 | 33-38; 41-44 |
| Syncs a second, of about 14 kB | 1,300-1,328 | 1,196-1,530 | 1,154-1,426 |

- **The sync is four fifths of either's cycle, and the same in both.** So neither its kind nor the filling of files explains a difference. The source sends the same number of streams in both ways.
- **All that a keeper added was about 50 µs a cycle, and is now 30.** The JVM's pauses are within those means. Our guess, the wake-up, was the largest part, but less than a tenth of what it was to explain. On busy cores it was 184 µs, against 8.
- The change's gain in a commit's median is below the noise of these runs.
- **The earlier 8 to 13% did not come back,** before the change either. We infer that they were cold nodes. With all six streaming to one disk the keepers are still slower, by 9 to 11% in the last run. That was not traced.

**A tail of 50 MB** of the bank's transfers, on real tables with three keepers, was promoted in **5.13, 5.12 and 4.84 s** (goal: 5). Queueing it took 1.8 to 1.9 s of that. The books equalled the source's each time. The first run is of `f34a7b543`, and the others of `f6f9897ea`, with `2500 tail` as the last arguments.

### Flat out, on loopback
**One run** of `3ca87de0` on 32 quiet cores, with PostgreSQL 18 and fsync on. Everything shares one disk and the loopback, so no round trip between sites is in these figures.
A transaction moves money between two accounts and inserts two postings, flat out. Tidemark replicates to `versions` meanwhile, whatever commits wait for.
The ways took turns in three rounds of 3 s. Each cell has the median round, and the range of the rates.

```sh
python3 journal/experiments/keepers/cost.py /usr/lib/postgresql/18/bin /var/tmp/keepers 21000
```

| Commits wait for | 1 client: a second | p50 / p99, ms | 16 clients: a second | p50 / p99, ms | 64 clients: a second | p50 / p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| Nothing | 1,702 (1,569 to 1,776) | 0.55 / 1.16 | 13,343 (12,475 to 13,929) | 1.09 / 2.53 | 19,815 (19,333 to 20,655) | 2.05 / 10.97 |
| **Two of three keepers** | 745 (672 to 765) | 1.29 / 2.44 | 7,031 (6,609 to 7,272) | 2.13 / 3.71 | 17,039 (16,199 to 17,105) | 3.24 / 8.98 |
| Two of three `pg_receivewal` | 777 (712 to 782) | 1.25 / 2.03 | 7,388 (7,292 to 7,514) | 2.06 / 3.58 | 16,734 (16,488 to 17,701) | 3.15 / 8.54 |
| One standby | 791 (766 to 801) | 1.20 / 2.22 | 7,868 (7,638 to 7,920) | 1.92 / 3.68 | 17,524 (17,066 to 18,454) | 2.94 / 9.69 |

So keepers add 0.7 to 1.2 ms to the typical commit. Their rate is within 5% of `pg_receivewal`'s, and 3 to 11% below a standby's.

| Once each, with 16 clients | |
|---|---|
| A keeper's node is killed; frozen | The longest commit took 13; 25 ms |
| The source is lost with a tail of 55 MB | `promote --source-lost` took 5.2 s, of which queueing the tail took 1.8. The number of postings and the sum of absolute balances equalled the source's |

## What an independent test found

[A deadlock, and two false claims](bugs/keepers-deadlocked-or-claimed-too-much.md), and that the tail took smaller rows than capture. All four are fixed.
Nothing was found by restarts while the replica was down, or by losing capture's node with its disk amid a transaction of 250,000 rows, and then the source.

## What stays open

- `check` tries the login for `replication` only from its own machine. A lock on a shared catalog stops that login too, as it does a standby's.
- If the source is restored and every keeper that had its last commits has lost its disk, nothing can tell. Capture logs that it cannot.
- A byte that rots in a keeper's last file passes for the end of its WAL at the next start, as in PostgreSQL's own.
- A keeper whose disk has no byte free cannot store a new timeline, and follows a failover only once there is room.
- A keeper cannot follow a source that has lost its timeline's history file: the error drops its slot.
- A role's `synchronous_commit` that came and went unseen shows only [once the source has counted that](bugs/keepers-vouched-for-what-they-had-not-seen.md). That takes up to 10 s, or as long as the session that changed it then stays in a transaction. A promotion meanwhile claims too much.
- Sessions that reach a new primary before the keepers do are named as doubted, like those that were on the standby.
- No keeper can know that the list was cleared while it could not see the source. The report says so.
- A single keeper that is behind the queues when the source is restored to between the two follows the new history. Only commits that wait for no keeper can lie there.
- [DDL that needs a resync](the-whole-tail.md), such as renaming a type, still costs its tables in a tail.
- Capture [reads from its node's keeper](reading-from-a-keeper.md), but its second reading is still a stream from the source.
- Keepers confirm without regard to `synchronized_standby_slots`, so a failover can still lose what that standby lacked.
- A tail is decoded from the slot's `restart_lsn` at the last reading, which can be half a minute of WAL before the queues' end.
