# The default decoder

## The problem
With logical decoding the replica was 10 to 18 s behind on `core`, and p99 on `bank` was 205 to 613 ms. With the physical decoder it was about 1 s and 30 to 46 ms.
Only that decoder sees [DDL that leaves no trace](bugs/ddl-that-the-look-at-the-catalogs-misses.md). So `decoding = "auto"` is the default.

## Minor releases
The WAL's format is private. We had guessed that it is frozen within a major release. The headers of 15.0 to 18.7 show two changes: blocks of the visibility map in heap records
(17 and 18), and a version in the header of composite values (15 to 18). The decoder needed no change for the second, but would not have noticed if it had.

| For a release newer than any that was checked | Against |
|---|---|
| Decode it if its records have a known form, as before | A change inside a value has no flag |
| The same, and audit it fully at first | That finds a wrong row only after it was published, and only for what the first hours hold |
| **`"auto"` leaves it to the walsender; `"physical"` decodes it** | A quarterly update costs lag until Tidemark is upgraded, or the operator decides |

16.16 and 17.12 have both changes, and were run. 15.20 and 18.7 were only read.

## Catalogs for every backlog
A backlog needs the catalogs as they were at its start. Three starts lacked them, so a walsender decoded up to the backlog's last DDL.

| Start | Now |
|---|---|
| The first, behind the initial sync | They are read when the slot is made. With the new default, one walsender would otherwise have replaced four sessions for hours of WAL |
| A restart before the slot had passed that reading | A scan first shows that the WAL continues them, and since when they hold |
| Another capture node | Spares copy their leader's folder |

| For another node | Against |
|---|---|
| A ledger | Fencing, reading and copying it lie on each start's way, also where there is no spare. Not built |
| Each spare follows the WAL itself | The whole WAL once more over the network. Not built |
| Each spare reads the catalogs now and then | A reading is of use only until `restart_lsn` passes it, which takes a second. Not built |
| **The leader sends its files** | A node that was away has none |

## What the suite found
It ran once with `"auto"`, on a machine with a load of 200 to 350.
- A new decoder [streamed large transactions that had been delivered](bugs/a-new-decoder-streamed-what-was-delivered.md).
- The first release could not read `"auto"` in `run.json`, and so could not be started again after a refused upgrade.
- A stop was logged as a fallback, and the session that advances the slot was opened only after the takeover.
- One restart found its stored catalogs of no use. The cause was not found. One possible cause is gone: the log was cut at `restart_lsn` at each start, and now only where the WAL differs.

## The proofs
| | Outcome |
|---|---|
| PostgreSQL's regression scripts on 15.14, 16.16, 17.12, 18.1 and 19.0, live and as one backlog | 4.59 million changes each way, and no difference. It gave up only for an access method, `tsquery` and `oidvector`. Five scripts were left out, as before |
| The fuzzer, live: 25 minutes, 9 rounds, 72 kills | No wrong row. One round met a stop on the replica, for a range type, which is fixed. That was before the catalogs were copied, and before rows were split on the printers' threads; one round since was clean |
| The fuzzer with `--backlogs`: 20 minutes, 4 rounds, 98 kills | No wrong row, and no giving up for DDL in the three rounds that ended. In the fourth a table became a view of constants, which an older snapshot then read under the table's name. The source does the same, so the fuzzer now allows it; that round was not run to its end again |

So neither run of the fuzzer was clean for 20 minutes, and the default changed all the same. A third found [a wrong answer](bugs/an-old-snapshot-undid-a-concurrent-detach.md) that was not the decoder's. These runs came after its fix,
with `--seconds 1200 --postgres V15,V16,V17,V18,V19`, on two cores of an overloaded machine:

| | Rounds | Statements | Kills | Reads compared | Findings |
|---|--:|--:|--:|--:|---|
| `--seed 9200000`, on `db4c1c6d` | 6 | 8,033 | 64 | 318,751 | None. One round was abandoned, since PostgreSQL could no longer read a table of its own |
| `--seed 9300000 --backlogs`, on `6228eb84` | 4 | 4,845 | 103 | 429,609 | None |

The decoder left WAL to the walsender seven times, and never for DDL as such: for another access method, for a default that it cannot print, for a lost connection, and for a transaction
that was open and silent while the catalogs had to be read anew.

## An unsteady commit
`pgoutput` prints a label that was renamed under an open transaction as its caches decide. If capture crashes just after such a commit, its [digest](one-way.md) may not come out again, and
capture stops as for a restored source. Leaving users' types out of the digest was built, and taken back: a splice amid a transaction keeps the commit's time, so a difference in an enum
or a domain would have passed. The physical decoder prints such a commit the same each time from its stored catalogs. The stop remains for commits that a walsender decodes.

## Logical decoding at the bank's load
On `bank`, the walsender takes a whole core: 49% in the kernel, for a `recv` at each WAL record and a `send` at each message, and 45% in PostgreSQL, where no function has over 2%.
A profile on `core` had 68% in the kernel and printed no rows, so it was probably of the bench's own walsender, on a disturbed host. If so, that one is nearly full from the records alone.
Neither shows the publication's size or the look at the catalogs.

So a catch-up cannot help `core` for long: the walsender that waits at its end has to skip the same WAL.

**Built and not kept:** [SQL decoders that stay](experiments/walsender/decoders-that-stay.patch) while the WAL grows faster than the walsender went. Each takes 250 ms of WAL, and
`pg_log_standby_snapshot()` keeps its start near. In one run of 62 s on `core`, the lag had grown to 17 s when they took over, and fell to 5 to 7 s by the end, with a jump of 4 s at the next
DDL. The source took 13.3 cores, and its commits had a p99 of 3 s, which was not traced. We had expected a lag of 0.7 s for two more cores.

A backlog of 2.9 million of the bank's rows drained at 270,000 a second with logical decoding, and at 426,000 without the start. That is about the rate at which the waiting walsender skips.

### Whose limit it is
[`traced.py`](experiments/capture-rate/traced.py) splits a commit's age at the moment when the walsender sent it. One run of `bank` on a quiet machine, with the source in a network namespace:

| At the bank's load, for 12 s | Median, ms | The worst quarter second's p99, ms | Cores |
|---|--:|--:|--:|
| From the commit until the walsender sent it | 10.1 | **135** | The walsender: **0.98** |
| From there to its frame | 10.9, of which 7 are [the pacing](reading-the-walsender.md) | 23 | Capture's reading thread: 0.21 |
| The whole lag | 32 | 146 (p99 of the run) | |

So **the walsender is the limit, and the goal of 100 ms stays missed.** It has 2% to spare on this machine, so it takes fifty times as long to make up for a stall as the stall lasted. On a slightly slower one it falls behind, which is the 2 s of the final figures.

[`rate.py ceiling`](experiments/capture-rate/rate.py) gives PostgreSQL's own tools two to three million of the bank's rows, with our options and publications, and discards the output. Two runs on a busy machine, over loopback:

| | Thousand rows/s |
|---|--:|
| `pg_recvlogical` to `/dev/null` | 92, 109 |
| A walsender that only skips those rows | 363, 720 |
| One call in SQL | 248, 482 |
| `pg_replication_slot_advance` | 3,159, 3,376 |

`pg_recvlogical` would not have followed the bank's 120,000 there. Capture reads faster because of its pacing.

A backlog of 4.3 million rows drained at 358,000 a second on the quiet machine: a start of 2.9 s, and then 450,000. In the middle seconds the SQL decoders gave 720,000, and capture's reading thread took 0.44 cores.
The walsender that waits at the backlog's end took 0.89 throughout, and the stream cannot go on before it has skipped all of it. **So the goal of 500,000 stays missed,** by that walsender and the start.

**Not built:** advancing the slot in SQL, and only then starting that walsender. It would still skip from the last list of running transactions, which is up to 15 s of the source's time back, and nobody asks for more lists while capture is down.
The bench writes its backlog in about that time, so it would gain nothing. After an outage of ten minutes, by arithmetic, 115 s would do for 150. With an old transaction open, or the replica away, the slot could not move, and the walsender would lose its head start.

## What the source keeps
64 connections commit as fast as they can (`--phases source`). One short run each, on 32 cores that the replica shares.

| | Alone, transactions/s | Share |
|---|--:|--:|
| A standby | 23,823 | 1.01 |
| Tidemark, on the source's disk | 24,852 | 0.85 |
| Tidemark, with its queues and replica in memory; a disturbed host | 16,687 | 0.92 |

The goal of 0.95 is not shown. The slot's advance, replica identities, `wal_level` and the triggers were not measured apart.
