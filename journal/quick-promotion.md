# A quick promotion

## The problem
A planned promotion stopped writes for 53 s on 284 tables and 183 s on 1,008. A standby needs half a second. The time went to four things:

- A table has 9 to 20 steps, and each had its own transaction and three round trips, on one session.
- A step on an ordinary role's object ran in [the sandbox](other-peoples-code.md), which is twenty DDL commands.
- Each unique index other than the key was built, so the time also grew with the tables' size.
- The definitions were printed after the stop, and parsed several times by code that had not been compiled yet.

## The floor
A table needs at least a dozen DDL commands to change from a view over storage into itself, and an application's table twenty. PostgreSQL takes about 0.1 to 0.3 ms for one, and its
profile is flat: catalog look-ups, locks and cache invalidation. That is 3 to 4 ms for a table: 7 s of one core for 2,000 tables, or a second on eight. The floor does not depend on the rows.

## Measured
Under the full load of `core`, on a machine of 32 cores that ran nothing else: PostgreSQL 18, a superuser, eight sessions, at `63845849` and `507d0004`. The command is
[`under_load.py`](experiments/promotion/under_load.py) with the arguments below. It goes by the promotion's own messages, and not by a client.

| Arguments | Runs | Without writes | Of that, before the first step | The whole command |
|---|---|---|---|---|
| `planned` (500 tables) | 2 | 1.9 s, 3.0 s | 1.0 s, 1.6 s | 13.3 s, 12.5 s |
| `planned --tables=2000` | 1 | 5.0 s | 2.3 s | 22.2 s |
| `lost --batch=5000000`, with `AFTER=24` | 1 | 10.4 s from the command's start | 9.2 s | 13.3 s |

The batch had written 1.4 of its 5 million rows, and taking those back was most of 5.7 s. [Later in the batch](#late-in-the-batch) it takes longer.
The dry run's estimate is fitted roughly to the first two rows. Its rates for scans and for gathering shards are guesses.

Each change, on four cores of a machine whose load average was 200 to 350, so only the ratios count. These are single runs of PostgreSQL 18 on
[500 tables of an ordinary role](experiments/promotion/schema.sql), with their sequences, constraints, functions and views. The changes were not timed apart, but each has its own part of the run.

| Change | Part of the run | Before | After |
|---|---|---|---|
| All | Writes stopped | 170 s | 17 s |
| Batches on eight sessions, and no sandbox for harmless statements | Conversion | 141 s | 6.3 s |
| No sandbox | Session time of 1,000 defaults | 20.1 s | 2.2 s |
| Unique indexes are marked | 100 indexes, one on a million rows | 6.9 s | 0.2 s |
| Definitions read before the stop; one query where there was one for each table | From the stop to the first step | 19 s | 10.7 s |

## The choices
**Nothing is kept ready on the replica,** so readiness costs apply nothing. Three designs would have moved more out of the stop. None was built, so they have no figures:

| Design | Why not |
|---|---|
| Keep defaults, checks and triggers on the storage | Apply would evaluate the checks, and each schema change would have to maintain them. The dearest commands, which drop the view and the two hidden columns, would remain |
| Convert first, and apply the backlog to the finished tables in commit order | The stop would not depend on the tables at all. But that apply is serial, and the replica would be given up while the promotion can still be refused |
| Keep the views and routines that the replica carries | A view is bound to the tables' views, so its query has to be given again anyway. A routine's owner and grants would have to be reset, which is as much DDL as creating it. And it would already exist while extensions' scripts run as a superuser |

**A schedule, and not a faster list.** Each step says which objects it reads and writes, and `StepSchedule` forms batches that have no object in common. A batch that fails for any
reason is run again step by step, on one session. So the rules for leaving out and putting off a step exist once. If batches collide on something that they
do not declare, as when the sandbox lends a role a schema, the rest of that stage runs on one session.

**The sandbox is skipped only on two proofs.** The text must be of a kind that PostgreSQL only parses, with no user's function, operator or constant (`HarmlessText`).
And the table must have no user's code, which is checked on the replica under a lock, since its new owner can add some between two steps (`run-harmless.sql`).

**A unique index is a flag.** The replica has each of the source's indexes without its uniqueness, and a B-tree is stored alike either way. A superuser sets `indisunique`, where the
replica is sure to compare the keys as the source does. The promotion then no longer tests the replica for duplicates; `verify` does.

**The plan is rehearsed before the stop,** which compiles the code and fills the server's caches. For 2,000 tables, the planning thread took 0.9 s of CPU the first time and
0.4 s the second. The dry run is the same rehearsal. The plan is made again after the fence, since it depends on the replica's own objects.

**A large open transaction** is taken back by ranges of pages, on several sessions. Its rows are hidden from every reader, so the ranges need not commit together.

**One stored phase for each server** replaced the flags. `PromotionMachine` gives the remaining actions from those phases. The simulation kills it before and amid each action and
between any two batches, and compares the steps that are done with a run in order.

## Late in the batch
`under_load.py lost --batch=5000000` now keeps the batch from committing, and kills the source when all its rows are written. A promotion now has as many sessions as apply had, 24 where it had 8.

One run, on 32 shared cores at a load average of 115, with 2,000 transactions a second: **every table took writes after 13.5 s,** and 4.98 million rows were taken back.
A run at the bank's load on a quiet machine was cut off by its time limit amid the rewinding. It had begun that after about 4.1 s, as this one had.

| Part | Seconds |
|---|---|
| The start, the checks, the drain and the fence | 3.9 |
| Deleting 4.98 million rows | 1.8 |
| Moving 2.49 million back from undo, with their index entries | 5.8 |
| Planning, converting and opening | 2.0 |

The time grows with the batch, by 1.6 s for a million rows. It also grows if the source's last DDL came after its definitions were read: the unique indexes are then built, and not marked.
That happened in a small run, and not in this one.

Updating each row in place from undo was tried on 300,000 rows with one index. It took 7.2 µs of CPU and 270 bytes of WAL for a row, where deleting and inserting take 4.9 µs and 280 bytes.

## What is still slow
- **A table with hundreds of partitions** is one transaction on one session, so that no reader finds a parent without a partition. PostgreSQL reads all bounds again for each
  `ATTACH`. 730 partitions took 10 s on the busy machine, of which attaching was 5.3.
- **Nearly half of the stop is serial:** the drain, the checks, the fence, and planning and storing the steps. The rehearsal's steps could be stored beforehand, and kept if nothing has changed.
- **A role that is no superuser** scans each table, and creates other roles' views and routines in the sandbox.
- **A step that fails** has its batch run singly. Thousands of grants to a missing role are as slow as before.

## Wrong guesses
- Tidemark's event trigger on grants scans two catalogs, and looked like the cause. It returns at once for our own sessions.
- Moving a view aside looked cheap. Each of its three commands parses the view's query again, and with the drop that was a quarter of the conversion. A view that nothing uses is now dropped at once.
- A batch began its transaction through a session's guard, and a session commits a guard that says `BEGIN`. All small tests passed, since the driver's pipeline is one transaction too. It is
  one only up to a few hundred statements: with 730 partitions, a batch that was ended had committed half of a step. A test now compares the transaction of a step with that of its record.
- The promotion was expected to shrink. The state machine removed little, since the bulk is checks and steps, and the schedule, the shortcuts and the dry run are new.
