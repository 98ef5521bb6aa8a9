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
| Copies store only the schema changes, and cache the catalogs that they compute from them | 337 | | | |
| Capture does the same; a barrier is checked once for each batch | 143 | 124 | 123 | 127 |
| **Channels at a barrier share a transaction, and go on to the next barrier in the same batch** | **39** | **40** | **29** | **22** |

- **We thought that parsing the catalog was nearly all of the cost.** With that gone, a profile showed capture writing the whole catalog to ZooKeeper at every commit,
  and the replica's server answering the workers' polls. Capture was then behind too, so the 337 ms include its time.
- **A channel at a barrier was treated as being in the middle of a large part,** and so got a transaction to itself, once to arrive at the barrier and again to
  pass it. That was the largest cost left, and it has nothing to do with the number of tables.
- The task that removes old row versions also vacuumed every undo table after each schema change. It now resets its state only for the tables whose storage is new.

Whoever reads a stored schema change applies it again, so `SchemaChange.applyTo` must stay a pure function. Every hundredth catalog is stored whole (every 65th by capture).
Storing the difference between two catalogs would have worked too, but that code would have had to know every field of a catalog.

**Left as it is:** a schema change still makes some passes over all tables in memory. A head still reads and writes its whole catalog, though it skips
intermediate versions when it is behind. A copy that has a table it could not create stores every catalog whole. Neither was measured.

## Locks
A transaction keeps its locks, and the default lock table has room for 6,400. Adding a first `text` column to a table locks its three
tables, a new TOAST table and index for each, its view, and its types and functions.

| Option | Verdict |
|---|---|
| Take fewer locks | The nine relations alone are 9,855 locks for 1,095 partitions |
| Ask for a larger `max_locks_per_transaction` | It takes a restart, and the replica stands still until then |
| Record the new catalog at once, with a list of the tables still to do | Everything that reads a copy's catalog would have to know of half-made ones |
| **Go through valid catalogs in between, each a transaction** | Chosen (`CatalogSteps`, `LockBudget`). Quarantine, going back and rebuilding from a peer see only ordinary entries |

The channels simply stay at the barrier until the last step is done, so the worker tries again, also after a crash. A head needs no record of its progress: it steps from whatever catalog it has.

`LargeSchemaChangeTest` first passed without the steps, since the lock table grows into spare shared memory. It now takes that memory away first.
