# Writing rows beside a schema change

## The problem
`core` has a migration and three rolls of partitions in every 30 s. Each raised the lag to about a second, which decided its p99.
[The earlier entry](what-ddl-and-a-start-cost.md#under-load) blamed the number of statements that a roll takes. [A trace](experiments/ddl-cost/trace) of every statement and turn showed them to be under a third of the time.

Figures are from 32 idle cores, with `trace/run.sh --workload core --warm-up 8 --seconds 28`. "Before" and "after" are **two runs each**, and no read was wrong in any.
The second run before, and both after, also had a larger young generation, which changed nothing here by itself.

| ms | First `ADD COLUMN`: before | After | First midnight: before | After |
|---|---|---|---|---|
| The source keeps the table locked, and so its tellers | 139, 107 | **20, 31** | 71, 63 | 50, 56 |
| Capture's look at the catalogs | 41, 50 | 36, 40 | 31, 32 | 35, 31 |
| Its record in ZooKeeper | 80, 58 | Under 15, 35 | Under 15 | Under 15 |
| The change on the replica | 335, 395 | 310, 295 | Three, of 391 and 405 in all | 498, 461 |
| Between the three | | | 111, 72 | 34, 33 |
| From its end until the lag is under 100 ms | 910, 1,020 | **370, 290** | 510, 390 | 260, 470 |
| **The worst lag** | 1,065, 1,147 | **602, 618** | 975, 856 | **819, 807** |

| Over the whole run | Before | After | Goal |
|---|---|---|---|
| Lag p50 | 29, 29 | 27, 37 | |
| **Lag p99** | 880, 892 | **572, 589** | 50 |
| p99 of the source's own commits | 73, 46 | 24, 41 | |

## Options for the rows
| Option | Verdict |
|---|---|
| Channels commit past a barrier, and only the one that makes the change stays | Not built. After a restart a channel would have to know which tables it may not write yet. That is new stored state, for rebuilds and promotion to understand too |
| Catch up faster, in smaller turns on more connections | Tried: the least turn at 64 units of effort and not 256. p99 846, but the median rose from 29 to 36 ms, on one more core |
| **Write past the barrier in open transactions, which commit after the change** | Chosen. The copy stores exactly what it did before, so nothing else has to know |

The connection that makes a [group](ddl-in-groups.md) announces it as a `PendingChange`, with the catalog that it leads to. The other channels then write what comes, every 25 ms, up to the next barrier.
So does its own channel, on another connection. Rows of a changed table are held back in memory, 128 kB for a channel, and written after the change has committed.
If anything fails, all roll back and wait at the barrier as before. A change that is made alone, such as one of a type, still stops the channels.

The simulation does the same, and checks that each row was found as it would have been after the change. It catches a batch that does not wait (`SCHEMA_CHANGE_NOT_AWAITED`).

## The other changes
| Change | Gain by itself |
|---|---|
| The source plans the event trigger's queries at `ddl_command_start`, before the table is locked (`plan_reports()`) | A session's first `ALTER TABLE` takes 18 to 25 ms of CPU under its lock, and not 118 to 136. The whole statement takes 5 ms more |
| A capture attempt continues the chain of deltas that it finds in ZooKeeper | The third row above |
| A node runs the Java of a migration and a roll with no server, 4 s after its start (`Rehearsal`) | In a JVM of its own, 739 ms of CPU become 44. In the product far less: the fourth row, where the rows beside it take back most |
| It does so 25 times more after 20 s | There, 44 ms become 13. This came after the runs above, and **was not measured in the product** |
| The next change waits for the last to be published, for up to half of the time that it took | Publishing had waited 100 to 140 ms for the lock at each roll. Now it takes about 30 |
| The sweep skips the pass after a change | It had held the same lock for 78 to 97 ms just after a midnight. Not timed by itself |

**Both rehearsals were removed again.** They ran the real migration against a made-up server that answered by the text of each query, so any change to those queries could break them unseen.
The gain in the product was small for the first, and never measured for the second. `94ff4fc9` has the code. A node still prepares the JSON of schema changes 4 s after its start.

## What is left, and why the goal stays missed
A p99 of 50 ms allows 0.3 s above that in 30 s. At midnight the source's lock and capture's look take 85 ms before the replica has heard of the first roll. The source then commits one every 60 ms.
The replica needs 90 to 120 for each when nothing else runs, and **140 to 170 beside the rows**, on a machine whose cores are shared with the source. It makes them one after another, under one lock.
So the third is visible 0.6 s after the first began, and the rows behind it can be written only once it has begun.

| Remedy, not built | What it would take |
|---|---|
| Make changes to different tables at once | The copy's catalogs are one numbered chain, and `arrival` holds one barrier for a channel |
| Write past later barriers too | The same rows would be locked by two open transactions |
| A cheaper roll | Its profile is flat. The largest statements are the three tables (14 ms), the views (13), a wait for the parent's readers (9) and the former views (6). Java is a third |
| Spread the day's partitions over all groups | One group has 1.5 times the busy time of the others, and is the last to catch up. A partition's channels follow from its OID alone, so that needs a new kind of plan. Weights would help only the partitions that exist at planning |

[A later entry](what-is-left-of-the-lag.md#schema-changes) traces the catching up. The batch on `core`, and `bank`, were not measured again. Nothing was changed for [large values](bugs/an-update-copies-its-rows-large-values.md).

## Other shapes
[`shapes.py`](experiments/shapes/shapes.py), 6 s each, with the source, the replica and `run` on four cores of an overloaded machine. So only a gross gap could show, and none did.

| Shape | Transactions a second | Median and worst lag, ms | At a fifth of the offered rate |
|---|---|---|---|
| pgbench's, with ten hot branches | 7,483 of 20,000 | 129, 807 | 56, 330 |
| Updates of rows of 1.3 kB with ten indexes | 5,045 of 10,000 | 307, 832 | 24, 132 |
| A queue: ten deletes and ten inserts | 1,969 | 42, 223 | 14, 47 |
| Ten hot rows without a key | 4,967 | 13, 41 | 11, 30 |
| A temporary table in each transaction | 304 | 14, 72 | 13, 41 |
| `TRUNCATE` and 20 inserts | 40 | 81, 231 | 12, 135 |

## Wrong guesses
- At first a channel with a backlog got a turn of its own beside the change, as it does otherwise. Those turns last as long as the change, so 23 channels went on and 17 got nothing. They also wrote at every move of the gate,
  and the change took twice as long. A group now has two such turns, which cover all its channels.
- At first a channel stopped at its first row of a changed table. For a busy table that is at once, and its group then needed 350 ms to catch up.
- We expected the rehearsal to take 280 ms off the first change. Pauses of 20 to 60 ms between its statements remain. We suspect that the first barrier has the JVM recompile the workers' loops.
  `-XX:PerMethodTrapLimit=0` was tried for that, in a run whose host withheld too much time to tell.
- The simulation's full search was run only after the merge, and found channels that never left a barrier (`SPARES:6`). The feature was taken out for that. But the fault was the model's: it announced a change for a transaction that had already ended, so that the change stayed open for ever.
