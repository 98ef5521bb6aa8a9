# Rolls of partitions behind heads

## The problem
With no fault, `core` behind two heads stood still for 5 to 8 s at each roll of its three partitioned tables, where a single server takes 0.1 to 0.2 s. A roll there also ended the parent's long readers, and refused its older snapshots.

The limit is three schema changes in a row: on the copies, on the spare head, and on the active one. The spare comes first, so that no head denies a name that is published.

## The cause
Each server logged every statement ([`rolls.py`](experiments/failover/rolls.py) prints such a timeline). 500 tables, 300 transactions a second, a busy machine, one roll of 8.3 s:

| s | |
|---|---|
| 1.0 | The copies make the first table's change, and the gate reads their catalog |
| 1.3 | Both heads follow it, in a process that had just become the gate |
| **5.3** | **The active head tries eleven times to lock two parents' views, and each try times out after 400 ms** |
| 0.7 | The rest |

The head had one view and waited for the other. A reader had that one, and waited for the first. PostgreSQL looks for a deadlock only after a second, so the lock timeout ended each try, and steady readers were there again for the next.
It ended only when `apply.evict-after` had passed. The first table is seldom affected, since it is published alone.

## The options
| Option | |
|---|---|
| Publish each table's change by itself | One transaction of the source's can change several tables. Not built |
| A shorter lock timeout | The same readers are met again, since the order stays the same. Not built |
| **Wait long only for the first view. If another is not had in a few milliseconds, let all go and begin with that one** (`lock_views()`) | Built, for any change of several views, on a single server too. After 400 ms it waits for each, as before, so that long readers can be ended |
| **Take no lock on a parent's view** | Built, as on [a single server](partitions-for-readers.md#the-roll); see below |

With the first of those alone, 50 tables at 100 transactions a second on four busy cores: a roll took 2.5 s where it had taken 4.3 to 5.7, and the views were locked in 62 and 81 ms. What was left there was processor time.

A head also parsed its whole catalog for each step, three times or more for a change: 50 to 150 ms each at 500 tables. A session now keeps the version of the row that it has read or written. The gate keeps the names of the shards' views, which it had hashed anew for all tables.

## No reader is ended or refused
| Where | What happens |
|---|---|
| The parent's view on the head | Renamed in `pg_class` and left to its readers, if one has it |
| A dropped partition's foreign tables | The same. They are dropped when no view or reader has them |
| Its storage and view on a shard | Stay in place until the sweep. The view's last LSN is looked up, and no longer written into it |
| A member that has come | Its branch is skipped below its LSN |
| A member that has left | Gets foreign tables of its own, so nothing that later becomes of a detached table touches the parent |

A single server reads a departed member through a function. On a head that would fetch a whole day's rows for a look-up, so it has an ordinary branch, with conditions sent to the shards. But planning that branch asks a shard for a view that is dropped ten seconds later.
So the planner leaves it out for a reader who is past it, such a plan refuses an older snapshot, and for a reader below it a missing view is turned into 40001 (`members_planning()`).

Two things had relied on the refusal. `fan_out()` reads the present members one by one, and would have given an older snapshot the wrong ones: it still refuses. `verify` compares two heads' views, and now leaves this record out.

A cut-off from before a roll still cannot read the parent through a head.

## On a quiet machine
One run of `rolls.py --rate 12500 --seconds 60 --warm-up 10 --cluster 3xcoordination+queue+capture+gate+apply`, on 24 of 32 cores, with the heads logging every statement. None of 7,667 reads was wrong.

| | Worst lag, s | The head's LSN stood still | Refused reads of the table |
|---|---|---|---|
| A roll, before | 5 to 8 | | Those that were waiting |
| The two rolls | **1.35 and 1.44** | 0.67 + 0.49, and 0.71 + 0.44 | None |
| `ADD COLUMN`, in the warm-up | | 0.79 | 1 |
| `CREATE INDEX` | 0.39 | 0.25 | None |

A roll is still seven times a single server's. The first table is published alone and the other two together, and each time the spare takes 0.1 to 0.25 s and then the active head 0.2 to 0.35 s.
Few of their statements take 20 ms; it is their number. Both heads could work at once, if the active one held its commit until the spare's, which would save about a third. That is not built.
The first six seconds after the warm-up had 1.1 to 2.1 s of lag, with no schema change. That was not traced; the other measurements on that machine were loading their tables at about that time.

In an independent trial, random changes of partitions on two shards gave no wrong answer in 1,886 reads, and ended no session. Readers under `READ COMMITTED`, which is not a head's default, were refused 389 times there, and the others never.

## A first start on 14 shards
It took eight minutes for another reason. By that run's logs, the initial sync took 370 s, doing one shard after another: 85 s to create the tables, 150 to copy, 55 for indexes and 77 to analyze.
The heads took 80 s more, and failed four times on the way: a head that has a spare ends a gate's transaction that is idle for 1.5 s, and the gate took longer than that to write the script for thousands of foreign tables. A large change now gets 30 s.

## Wrong guesses
- "No statement waited long for a lock" was true, and hid the cause: none waited longer than 400 ms.
- The checker was suspected, since it counts a refusal as lag and moves to the spare head after one. That costs it about 0.2 s.
- At 50 tables on four cores, a stall of 3 s had no lock in it. Three nodes, five servers and the checker shared those cores.
