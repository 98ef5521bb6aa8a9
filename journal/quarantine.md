# A failure on the replica closes one table

**The problem.** Any error while a copy applied rows or made a schema change held the consistent LSN for good. A key of type `regclass` that
named a dropped table was enough, and so was a row of 1,017 `bigint`s, which fits a page on the source and not with our 16 bytes added.

## Who closes the table

| Option | Why not, or why |
|---|---|
| Ask the source for a closing revision, and wait for it | It arrives behind the change that fails, so the channel never gets to it. It also needs the source |
| A revision of the copy's own, which replaces the view | Workers are not at a barrier when a row fails, and DDL on a view has to get past its readers |
| **A row in a table that every view consults** | No lock and no barrier. It commits before the first change is skipped, so whoever sees that LSN sees the row |

The row holds the first commit that may be missing, and workers skip only from there on. So the table is still whole below it, which a
site that waits for closed tables and a promotion both rely on. Other workers need no notice: each goes on writing until it fails too, or
next reads the table of quarantines.

A skipped change can still be waited for: a row whose key changes is handed over to another channel, perhaps on another shard. The giver
therefore leaves a handover without columns, and the taker closes the table too. For the same reason a quarantined table's deferred
changes are still staged and replayed.

The price is one more function call in each view on a lone server. In a PL/pgSQL loop of 20,000, on a machine that was busy with other work,
the call took 6.8 and 9.7 µs, and a whole look-up by key through the view 27 and 29 µs (two runs).

## Which table is at fault

Error texts name no table, or the wrong one. So both paths go by trials that are rolled back:

- **Rows.** Each table's part of the batch is written alone. If it fails, it is written again without the table's indexes, and then with
  one at a time, so that an index that fails on a row is dropped and the table stays open.
- **Schema changes.** The migration is a black box that is run towards smaller catalogs: first without all that it touches, then with
  halves of that added back. A table that fails becomes a closed stand-in, then one of built-in types, and at last is absent. Marking each
  statement with its table would need fewer trials, but every future migration step would have to get that right.

The copy stores the reduced catalog beside the source's. Migration, sweeping, going back for a promotion and building a peer all work on
the reduced one unchanged.

Only the SQLSTATE's class is read, to tell a rejection from a lost connection, a lock or a full disk. Those close nothing.

## When to copy again

A new copy reads the whole table and closes it on every site, so it must not be the way to poll for a missing function. The gate instead
tries the migration in a transaction that it rolls back, and asks for the copy once that succeeds. For rejected rows there is no such
trial, and the pauses between copies double.

## What went wrong on the way

- Each copy first asked for its own new copies. With two copies of a shard, the second request voided the copy that the first had begun.
  Now one task in the gate asks for all.
- The list of indexes was read before the table was locked. The background builder added one in between, and the table was closed for
  what was an index's fault.
- `CREATE OR REPLACE VIEW` does not fail when a user's view has the new table's name and columns: it replaces it. The name is now checked.
- A new copy of the table of 1,017 columns held all tables up for seconds. The server was idle: writing a keyless table's functions took
  time in the square of its columns. Copying its one row again took 2.2 and 3.1 s before, and 0.7 and 0.9 s after.

## Under load

Two runs of 75 s, on one server and on two shards: small transactions with key changes, updates of 40,000 rows, and two readers that
compared each table with a counter in another. Every few seconds a constraint was added to a table's storage so that some rows failed,
38 times in all, and Tidemark was killed 5 times and the replica crashed 3 times. Of 1,087 answers none was wrong, 3,948 reads were refused
with 40001, and at the end the tables equalled the source's.

## Not done

A head does not move to a spare copy because the one that it reads has a table in quarantine. A damaged copy is not repaired from its
peer, which would spare the source and the other sites.
