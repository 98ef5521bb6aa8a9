# Generations

**Decision:** on real tables, a table's new rows go into a hidden table with the same indexes, its next *generation*. That exchanges its files with the table in the batch that publishes the rows.
A transaction's own schema changes are only passed while it is open, and made at its commit.

## The problem

Whatever followed DDL or `TRUNCATE` in a transaction waited for its commit, and so did the deletes of a keyless table. All tables then waited while those rows were written, and the table's readers waited for its lock.
A requested resync emptied the table and refused its readers until it had ended. [The figures](#measured) are below.

## Options

These were reasoned through. Only the chosen ones were built.

| Question | Option | |
|---|---|---|
| Rows behind `TRUNCATE` or a rewrite | The early leader makes the DDL, as a standby does | The table's readers wait for as long as the source's transaction lasts. It would also hold the lock that every other schema change needs |
| | A new table takes the name at the commit | No lock at all, but users' views end, and partitions and foreign keys have to be made again. It stays for a new type where no such view would be saved |
| | **Exchange the files, as `CLUSTER` does** | The OID stays. The exclusive lock is held for the commit's batch only |
| Rows behind `ADD COLUMN` | A generation | The rows that are not updated would have to be copied |
| | Commit the column early, marked as dropped | Each rollback would use up one of 1,600 attribute numbers |
| | A wider tuple descriptor in the extension | TOAST forms the row again by the relation's own descriptor, and would drop the value |
| | **A row in `pg_attribute` that only the leader's transaction sees** | No other session sees the column or its rows, so no lock is needed. It is deleted at the commit, and the ordinary `ADD COLUMN` gives the same number |
| When a generation takes over | After all passed barriers | A later change to the table would have to be made to the generation too |
| | **Where its first row was** | It is an ordinary table from there on, and the scripts stay the only code that alters one |
| A requested resync | Keep the old rows as they were | They would be from another LSN than all other tables |
| | **Apply each change to the old rows, and defer it too** | The table stays whole, for a promotion too. It costs each change twice |
| `ATTACH`, `SET NOT NULL` | A check that is added as valid without a scan | PostgreSQL's own way, but its text has to imply the bound, also for a default partition, and missing indexes are still built |
| | **The table borrows an empty file for that statement** | One function for both. An index that is built on it is dropped again, and comes from the background |
| A key that a large table gains | Build it in the batch, in parallel | About a second for 3 million rows, and ten for 30 |
| | **In the background, until a job needs it** | Inserts need none. A keyless generation puts its index off too: in a profile of `CREATE TABLE AS`, hashing and that index had about three quarters of the 7 µs that a row took |

## Why it is safe

- **What the early leader knows is a guess.** Other commits change the catalog meanwhile, and only the commit says whether new storage is taken. So the commit passes the same barriers again over the real catalog,
  and every table that has rows must have the same shape and the same last emptying. Otherwise the transaction is written in order, from its staged chunks. So it is if any of its schema changes fails, since the later rows may be the cause.
- **A generation from the WAL lives in the leader's transaction.** A crash or a rollback takes it away. One from a snapshot commits with the positions, like any rows.
- **The exchange is checked on the server:** the same attribute numbers and types, and a twin of the key. Otherwise the rows are copied. An index without a twin is taken out of use, and built again.
- **An older snapshot** gets 40001, as after any `TRUNCATE`. Between tables of up to 8 MB the rows are copied instead, which needs no lock and refuses no one.
- **A reader in the way** makes the takeover go back to a savepoint and try again. A rollback of the batch would lose all that had been written.

Two traps were found by reading PostgreSQL's source. A second `TRUNCATE` in one subtransaction cuts the file short for good, and that file may be a committed generation's by then; each now has a subtransaction of its own.
With `wal_level = minimal`, a table that has just been truncated writes no WAL, also to a file that it has got by an exchange; there the rows are always copied.

The simulation runs both kinds. Of 3,000 seeds of `TABLES`, 347 passed a barrier early, 161 had a generation from the WAL take over, and 382 one from a snapshot. It has no `ADD COLUMN` and no keyless table.

## What does not use it

| | Why |
|---|---|
| The initial sync and a rebuild | There are no present rows to serve, so the table itself is the next storage. `COPY` and indexes afterwards are quicker than the queues. [The other reasons](three-ways-to-fill.md) still hold |
| A resync that the site waits for | The rows are wrong, and the DDL that made them so has the lock already |
| The layout `versions` | It has no files to exchange. Its code for resyncs and deferred changes is shared, so none was deleted |

**The first sync still queues no changes.** Capture starts from a set-up that the copy records only when it is filled. The sync now notices a lost slot within two seconds, and goes on with a new one, keeping its pieces.
If the source changes most pieces, or one index takes longer than the slot lasts, it never ends, and says so each time.

## Measured

[`cases.py`](experiments/hard-traffic/cases.py): 3 million rows (a million without a key) beside 1,000 transfers a second, with everything on one quiet machine of 32 cores. One run each; all rows matched.
"Before" is a tenth of the size, on four cores, so the columns give no ratio.

| Case | The source took, s | Worst lag, s | The standby's | The table's reader waited, s | Before, at a tenth |
|---|--:|--:|--:|--:|---|
| `truncate-copy` | 14.3 | 0.46 | 0.09 | 0.24 | 5.7; the reader 3.4 |
| `backfill` | 31.4 | 0.33 | 0.09 | 0.20 | 4.8; the reader 3.2 |
| `load-and-attach` | 9.2 | 0.12 | 0.04 | | 7.5 |
| `update-keyless` | 8.2 | 0.12 | 0.04 | 0.05 | 3.3 |
| `update-all` | 26.5 | 0.18 | 0.04 | 0.05 | 1.9 |
| `attach` | 0.3 | 0.07 | 0.01 | | 0.2 |
| `resync` | 17.9 | 0.11 | 0.01 | 0.05 | 0.4; refused for 7.5 |
| `purge` | 2.2 | **1.38** | 0.29 | 0.05 | 2.8 |
| `alter-type` | 4.6 | **1.41** | 0.59 | 0.05 | 2.5 |
| `several-batches` | 9.2 | **1.84** | 0.29 | | 4.9 |
| `create-table-as` | 2.0 | **2.51** | 0.31 | | 3.5 |

No reader was refused. **Four cases miss the goal of 1 s,** each at its commit. In `purge` and `create-table-as` the source makes about 1.5 million rows a second, and the rest is written while all tables wait.
[The causes were measured later](near-misses.md#nightly-work), and several batches now meet it. `set-not-null` was not run at this size.

## Known limits

- A column that is added early to a table without a TOAST table cannot take a value over 8 kB. The transaction is then written at its commit.
- So are ordinary rows of a table behind its own rewrite, and a backfill whose column or rows the same transaction removes again.
- Once, on an overloaded machine, a read of a queue timed out during `truncate-copy`, and the lag reached 28 s. The rows matched. It is untraced, and did not recur on a quiet machine.
