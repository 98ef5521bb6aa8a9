# A failure on the replica closes one table

**The problem.** Any error while a copy applied rows or made a schema change stopped the consistent LSN permanently. A key of type `regclass` that
named a dropped table was enough, and so was a row of 1,017 `bigint`s, which fits a page on the source but not with Tidemark's 16 bytes added.
Now the server closes only the affected table. The code calls a table that one server has closed in this way *quarantined*.

## Who closes the table

| Option | Why not, or why |
|---|---|
| Have the source send a message that closes the table, and wait for it | The message arrives after the change that fails, so the channel never gets to it. It also needs the source to be up |
| A schema change local to the copy, which replaces the view | Workers are not at a barrier when a row fails, and DDL on a view has to wait for its readers |
| **A row in a table that every view consults** | No lock and no barrier. It commits before the first change is skipped, so whoever sees that LSN sees the row |

That row holds the LSN of the first commit that may be missing, and workers skip the table's changes only from there on. So the table is still complete below that LSN, which a
site that waits for closed tables and a promotion both rely on. Other workers need not be told: each keeps writing until it fails too, or
until it next reads the list of quarantined tables.

Another channel may be waiting for a skipped change: a row whose key changes moves to another channel, perhaps on another shard. The old channel
therefore leaves a `handover` record without columns, and the new channel then closes the table too. For the same reason, the changes that a resync defers
are still staged and replayed for a quarantined table.

The price is one more function call in each view on a single-server replica. In a PL/pgSQL loop of 20,000, on a machine that was busy with other work,
the call took 6.8 and 9.7 µs, and a whole look-up by key through the view 27 and 29 µs (two runs).

## Which table is at fault

Error messages name no table, or the wrong one. So for both rows and schema changes, Tidemark finds the table by trials that it rolls back:

- **Rows.** Each table's part of the batch is written alone. If it fails, it is written again without the table's indexes, and then with
  one at a time, so that an index that fails on a row is dropped and the table stays open.
- **Schema changes.** The migration is treated as a black box, and run with reduced target catalogs: first without any of the objects that it touches, then with
  halves of them added back. A table that fails is replaced by a closed placeholder; if that fails, by a placeholder with only built-in types; and as a last resort it is left out. Tagging each
  statement with its table would need fewer trials, but every future migration step would have to get that right.

The copy stores the reduced catalog beside the source's. Migration, the clean-up of dropped objects, rewinding for a promotion and building another copy all work on
the reduced catalog, with no special code.

Only the SQLSTATE's class is used, to tell a rejected change from a lost connection, a lock timeout or a full disk. Those three close no table.

## When to copy again

A resync reads the whole table and closes it on every site, so it must not be the way to poll for a missing function. The gate instead
tries the migration in a transaction that it rolls back, and requests the resync once that succeeds. For rejected rows there is no such
trial, so the delay between resyncs doubles each time.

## What went wrong on the way

- At first each copy requested its own resyncs. With two copies of a shard, the second request cancelled the resync that the first had begun.
  Now one task in the gate makes all requests.
- The list of indexes was read before the table was locked. The background builder added one in between, and the table was closed for
  what was an index's fault.
- `CREATE OR REPLACE VIEW` does not fail when a user's view has the new table's name and columns: it replaces it. The name is now checked.
- A resync of the table with 1,017 columns held all tables up for seconds. The server was idle: generating a keyless table's apply functions took
  time proportional to the square of its number of columns. Resyncing its one row took 2.2 and 3.1 s before the fix, and 0.7 and 0.9 s after.

## Under load

Two runs of 75 s, on one server and on two shards: small transactions with key changes, updates of 40,000 rows, and two readers that
compared each table with a counter in another. Every few seconds a constraint was added to a table's storage so that some rows failed,
38 times in all, and Tidemark was killed 5 times and the replica crashed 3 times. Of 1,087 answers none was wrong, 3,948 reads were refused
with 40001, and at the end the tables equalled the source's.

## Not done

A damaged copy is not repaired from another copy of its
shard, which would spare the source and the other sites.

## Details that the manual leaves out

### When the replica fails on a table

If a copy or a head rejects a table's rows, or cannot make a schema change to it, that server closes the table by itself
(*quarantine*): its changes are skipped from that commit on. The site waits before that commit; if it goes on, the table and its
parents raise 40001. `status` and the log give the server's error. The same holds in the initial sync, though `check` refuses what it can foresee.

| Cause | What happens |
|---|---|
| A row that should exist does not; someone has changed or dropped the storage | The table is resynced at once |
| The replica rejects a row, such as one that fills its page | The table is resynced, and closes again while the cause lasts. The pause between resyncs doubles from 2 s to a minute, or to 20 times the duration of a resync. `tidemark resync TABLE` does not wait for that pause |
| An index cannot be built, or its expression fails on a row | The replica does without that index, and the log says so. The table stays open, unless a reader holds it for over a second |
| The table cannot be created: a function or collation is missing, or a type's name is taken | A closed placeholder takes its place. Tidemark tries every 1 to 15 s whether the table can be created, and only then resyncs it. A failure on a head needs no resync |
| The table's own name is taken by something of yours | Your table, view, sequence, index or type is renamed to `displaced_OID_name`, and the server logs a warning. If it is a table or view of a role with Tidemark's rights, and no superuser owns the source's table, that table gives 55000, and the status warns, until you rename or drop yours. A planned promotion refuses meanwhile, and one after a loss leaves that table until you promote again. If Tidemark's role may not do that, the server waits before that commit until you have. So it does if that role may not create in the table's schema |

If only some shards have failed, a query that needs none of them is still answered, and correctly. A head moves to a copy that still has the table. A resync closes the table on
every site for as long as it takes, also on those that did not fail. A promotion leaves out a table that is in quarantine.
