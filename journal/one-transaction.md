# One transaction, written by many processes

**The problem.** [Views over rows and undo](replica-layout.md) let channels commit apart. They cost 54 µs a row, a backlog drained at 1.2 times a standby's rate, and a look-up took 7 to 16 times as long as on a table.
Plain tables need all channels' rows to appear at one instant, and one connection falls behind at 90,000 rows a second.

**The decision.** A C library lets one connection, the leader, hand rows to background workers that write under its XID. Its ordinary commit reveals them all. [The tuning](dealing-jobs.md) has an entry of its own.

## The prototype

[`experiments/engine`](experiments/engine/README.md) has the code and all runs. The stream is `core` without DDL, capture or Java, on PostgreSQL 18.

| On eight busy cores; medians of three | µs a row at 120,000 a second | Thousand rows a second, flat out | Whole? |
|---|--:|--:|---|
| SQL and undo | 40.9 | 266 | Yes |
| Undo, written by C | 24.4 | 400 | Yes, with the slow views |
| Plain tables, connections that commit at once | 16.2 | 614 | No: 10% of reads were torn |
| Plain tables, one commit record for several XIDs | 16.5 | 469 | Yes, but 5 panics in 40 kills, and a stuck member blocks every commit |
| **Plain tables, one XID** | 15.6 | 535 | Yes, through 148 kills |
| The same with binary datums | 13.7 | 610 | A bad datum corrupts a table, so values stay text |

On 32 quiet cores, 24 workers wrote 1,184 to 1,219 thousand rows a second, where a standby replayed 295 to 331. They waited for page locks for 23% of the time, for each other for 21%, and for `WALInsert` for 16%.

## What its review broke, and the cures

[The review](experiments/engine/review.md) tried each of these. The last column is what the product's test does when the cure is taken out again.

| The prototype | The product | Without it |
|---|---|---|
| Two workers on one TOASTed row: broken chains in 30 of 60 tries | A worker claims the row's TID in a shared set. That needs no hash function for the key's type | A duplicate key |
| `CREATE INDEX CONCURRENTLY` built an index with 1 of 101 rows | The leader locks every table first | The build does not wait |
| The database's settings changed values | Eleven settings are fixed | `{NULL}` and an interval are misread |
| The leader crashed on a row that was changed twice | It pads its combo IDs, also after a job that failed in a savepoint | Both crash the server |
| A user's lock queued between two workers | A lock group | A lock timeout |
| GIN lost 37% of its rows in a lock group | One worker for such a table | The test sees four writers |
| A domain's check ran as a superuser, in a worker | The leader runs it, as the owner, restricted | It runs in a worker |
| Workers did not see the leader's DDL | They execute its pending invalidations when they join and when they leave | Without either, `ModelTest` fails |
| An insert could overtake the delete of an equal key | A shared table's deletes finish first | A duplicate key |
| Not tried: an enum's uncommitted label | Workers copy the leader's list | It is stored |
| A commit need not wait for the workers' WAL | The leader takes over their position | `KillTest` loses commits |

## Where the product differs

- **Workers leave the transaction after each job.** The prototype's stayed until the commit, which took a second wake-up. The price is that statistics count rolled-back rows as committed.
- **Exact invalidations.** The review emptied all caches for each job, which [costs 15 to 29 ms](dealing-jobs.md#idle-workers) on 500 tables. That remains only inside an open savepoint, where PostgreSQL does not give out the list.
- **The leader never writes beside its workers.** That would save a process. But if it failed while it held a relation's extension lock, a worker that splits a page could wait for that uninterruptibly, while the leader waits for the worker. This was reasoned, not tried.
  For the same reason, `write` does not return before the workers have finished.
- **No lanes in the format.** The extension sorts segments by table, so a table that 40 channels touch is opened once.
- **A changed key is an update,** so its TOAST values stay where they are. Index entries come after all moves of a job, which lets keys swap.
- **No `CREATE EXTENSION`.** Its files would have to lie in the server's own folder before 18, and the SQL could differ from the release that calls it.

## The guards

The review chose `shared_preload_libraries`, with an access method as a tripwire; `session_preload_libraries` fails open, and a method that wraps the heap cannot build an index. It measured 24.3 µs for a prepared look-up with its guard and 23.8 without. The product's guard does more, and its cost has not been measured.

- **The cache of tables' states** cannot use invalidations, which are sent after the commit is visible. A counter in shared memory announces a change beforehand.
- **A wrong guess:** that an executor hook on tables is enough. An independent check showed half a commit through [a plan that was older than its snapshot](bugs/a-plan-missed-a-partition-that-its-snapshot-saw.md).
- **Another:** that "exempt unless in a restricted operation" suits DDL. `CREATE INDEX` is one, so DDL is judged by how its statement began.
- `LOCK` on a view reached the tables below it, until the test's list of statements found that.

## How it was checked

| | |
|---|---|
| `KillTest -Dkills=1000` on 18.1 with its data in memory: workers, the leader and the server, by `SIGTERM`, `SIGKILL` and immediate shutdown | 6,747 batches and 5,468 reads. None was torn or lost, and `amcheck` found nothing in heaps or indexes. Before that, one run stopped at an error that the test should have allowed, and one found [a bug](bugs/a-worker-that-outlived-its-leader-cost-the-server-a-process.md). The guard of plans came later |
| All tests on a build of 18 with assertions, once with 3,000 steps of the model and 60 kills | No assertion failed |
| The parser under the address and undefined-behaviour sanitizers, a million whole and a million damaged jobs | Nothing |

Not tried: a loss of power, assertions on 15 to 17, and any platform but Linux on x86-64.
