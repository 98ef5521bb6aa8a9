# Following DDL among thousands of tables

## The problem
Two things grew with the number of tables. Each command cost the replica about half a second among 2,000 tables, so a schema load left it
minutes behind. And one `ADD COLUMN` on 1,095 partitions stopped it for good with "out of shared memory".

## Speed
[`following.py`](experiments/views/following.py) queues commands behind a pause, each in its own transaction, and times the replica
alone: 2,000 tables, the default channels, PostgreSQL 15 without `fsync`. Source, replica and Tidemark shared three cores of a machine
that was overloaded by other work, more so in the later runs. One run each, of 50 commands before and 200 after.

| For each command | `ADD COLUMN` | `CREATE TABLE` | `CREATE INDEX` | `SET DEFAULT` |
|---|---|---|---|---|
| Before (`995185f`) | 497 ms | 547 | 400 | 165 |
| Copies store revisions, and keep the catalogs that they have worked out | 337 | | | |
| So does capture; one look at a barrier for each batch | 143 | 124 | 123 | 127 |
| **Channels at a barrier travel together, and go on to the next in the same batch** | **39** | **40** | **29** | **22** |

- **We took the parsing for nearly all of it.** With that gone, a profile showed capture writing the whole catalog to ZooKeeper at every commit,
  and the replica's server answering the workers' polls. Capture was then behind too, so the 337 ms include its time.
- **A channel at a barrier counted as being in the middle of a large part,** and so got a transaction to itself, for arriving and again for
  passing. That was the largest cost left, and it has nothing to do with the number of tables.
- The collector also vacuumed every undo table after each revision. It now forgets only the tables whose storage is new.

A stored revision is applied again by whoever reads it, so `SchemaChange.applyTo` must stay a pure function. Every hundredth catalog is stored whole (every 65th by capture).
A difference between two catalogs would have done too, but it would have had to know every field of a catalog.

**Left as it is:** a revision still makes some passes over all tables in memory. A head still reads and writes its whole catalog, though it skips
revisions when it is behind. A copy that has a table it could not create stores every catalog whole. Neither was measured.

## Locks
A transaction keeps its locks, and the default lock table has room for 6,400. Adding a first `text` column to a table locks its three
tables, a new TOAST table and index for each, its view, and its types and functions.

| Option | Verdict |
|---|---|
| Take fewer locks | The nine relations alone are 9,855 locks for 1,095 partitions |
| Ask for a larger `max_locks_per_transaction` | It takes a restart, and the replica stands still until then |
| Record the new catalog at once, with a list of the tables still to do | Everything that reads a copy's catalog would have to know of half-made ones |
| **Go through valid catalogs in between, each a transaction** | Chosen (`CatalogSteps`, `LockBudget`). Quarantine, going back and rebuilding from a peer see only ordinary entries |

The barrier simply stays shut until the last step, so the worker asks again, also after a crash. A head needs no record of its progress: it steps from whatever it has.

`LargeSchemaChangeTest` first passed without the steps, since the lock table grows into spare shared memory. It now takes that memory away first.
