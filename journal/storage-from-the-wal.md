# New storage from the WAL

## The problem

`CREATE TABLE AS` of 3 million rows took the source 2.2 s, and held every table on the replica for 41 s. A column's new type held them for 10 s, and a table that was loaded and then
got its key for 19 s. A standby stayed under 1 s. In each case the table was closed at the commit and copied from the source, though the rows had just passed through the physical decoder:
both commands log each row as an ordinary insert, with its TOAST chunks. `pgoutput` leaves them out, because the new table is not published yet, and a rewrite's is a transient one.

Three things make this harder than decoding them.

1. **The rows come before their description.** The event trigger reports the table when the command ends. Between the creation and the first row PostgreSQL fires nothing.
2. **Only one decoder has them.** A capture attempt can die when some queues have a commit and others lack it. The next may read it through the walsender, and has to give the same barriers and the same catalog.
3. **The hash of a commit** must come out alike from both decoders, since it proves the source's history.

## Describing the table ahead of its rows

| Option | Verdict |
|---|---|
| A provisional schema change before the rows, made from the catalogs in the WAL | It needs `format_type` and collations in Java. Partitions are rewritten one by one, so each would differ from its parent for a while, and be detached and attached with a scan. It would also create tables that turn out not to be replicated |
| Close the table as before, send the rows as those of a resync, and reopen it by a later commit | The barriers are the same from both decoders, and nothing has to be stored. But the site waits for a round trip through the source, the tail has no source, and the rest of the transaction is deferred |
| A second stream that the report splices in | A part's position would have to count in two streams |
| **Rows that mean nothing until the commit says so** | Chosen |

Each channel gets a `NEW_STORAGE` before the rows, which are `FILL`s. A worker passes over both, unless the commit's part has a `TAKE_STORAGE`. That also brings the text of a barrier,
which stands in place of the first `NEW_STORAGE`: the trigger's own report, with the flag `EMPTY` on these tables. So both layouts do what they already did for an empty table, one barrier serves all partitions,
and `CatalogUpdater` has not changed. The real report follows the rows and changes nothing.

Since a barrier lies on either side of them, the rows need no key, and go to the channels in stripes of 64 kB of WAL. That spreads a table without a key, keeps neighbours together, and lets any thread split them before the table is known.
With shards a row has to find its shard, so there the tables are still resynced.

## What is proven

| Doubt | Check |
|---|---|
| The decoder has missed rows | The first must initialize page 0 of a relation that the transaction has made |
| Rows were changed afterwards, as by another event trigger | Any other heap record, or a `TRUNCATE`, spoils the storage, unless it is rolled back |
| It is not the table's file | The report has the same `relfilenode` |
| The report cannot be moved ahead | No schema change lies between, and no ordinary row of a table that it describes |
| The replica has old rows, or would drop the new ones | At the commit, on the real catalog: the report creates or empties the table, and leaves it open |
| The rows have other columns | Their numbers, names, types and modifiers equal the report's |
| On `versions`, the rows would lie in storage without its policy between two barriers | The transaction does not go on to enable row security |
| A resync would have checked the values | Names of objects and stored generated columns are left to it |

A row that cannot be printed spoils its storage, and causes no handover. Neither does a large one count against capture's heap, which another attempt could judge otherwise.
The trigger now publishes the table of a `CREATE TABLE AS` at once, so that later changes in the same transaction are ordinary ones.

## The two decoders

The choice is stored in ZooKeeper before any frame has the commit: what it takes, and how far commits have been judged. That is one write for a commit that has filled a table. The record grows while a replica is down, so nothing more is taken once 2,000 tables wait.
An attempt that finds a commit judged and nothing taken sends its rows in vain, and closes the table. One that finds it taken and lacks the rows puts the markers in their places, and adds a `LOST_STORAGE`,
on which each site quarantines the table. Without the record the simulation fails (`STORAGE_CHOICES_FORGOTTEN`).

We first meant to store the choice when the rows begin. Then every handover amid such a transaction would have ended in a quarantine. That is the main gain of rows that mean nothing by themselves.

The record can be lost together with the queues. The simulation showed that new queues, which began at the slot, then chose anew for commits that the replica already had, so that capture had a table closed and the replica had it open.
Now they begin behind the last commit in which an open table has got a new file (`NewQueues.pastNewStorage`). If the replica is amid such a commit, it is synced again. Restored disks are not simulated together with rewrites.

## Small transactions

Only a transaction that is streamed has its new storage sent, which it is from 1 MB on. A smaller table is resynced in a fraction of a second, and dozens of tests close a table in that way.
The limit is for the transaction and not for the table, or one tiny partition would hold the site. `-Dtidemark.smallStorageFromWal=true` removes it, as the fuzzer does. The tail has none.

## A new key

A key decides a row's channel, so a change of it used to close the table. But all channels meet at the barrier, and on one shard no row has to move. Capture marks the report (`ON_ONE_SHARD`), and each layout exchanges the index of
digests for the key's. That is done only for `ALTER TABLE`, whose lock keeps out writers that have sent rows by the old rule. A key that is dropped or replaced still costs a resync.

## Splitting the rows behind DDL

The printers split rows by the committed catalog. For a table that its own transaction has created or altered that guess was always wrong, and capture's one thread split each row again.
They now get the routes of the large open transactions too (`CapturedSchema.expectRowsOf`).

## Measured

On real tables, with [generations](generations.md#measured) and in one run each, the worst lag is 2.5 s for that `CREATE TABLE AS`, 1.4 s for the new type, and 0.12 s for the load that gains a key.
So the first two miss the goal of 1 s. The source writes those 3 million rows in 2 s. `versions` has not been measured.

## What went wrong

- The first run of a lost storage on real tables never ended: [the batch's own barrier ended the quarantine](bugs/a-repeated-batch-ended-its-own-quarantine.md). The first fix compared the commits, but a real table's quarantine begins just above the consistent LSN, and not at the commit that has failed.
- A warm spare cannot tally a transaction with new storage, as it cannot one with DDL. It keeps up to 33 MB of it, and beyond that a takeover reads the transaction again.

## Details that the manual leaves out

### New rows from the WAL

The physical WAL has the rows that these commands write. Capture sends them while the transaction is open, over all channels, and the table has them at its commit and is never closed.
A site of `versions` writes them at the commit, and later commits wait for that. For real tables see their page.

The table is resynced instead in these cases:

| | |
|---|---|
| The decoder | The walsender decodes the commit, as after a handover amid the transaction |
| The size | The transaction has less than 1 MB, or some 7,000 short rows. With keepers, any size is taken |
| The plan | Some site has shards |
| The table | It is closed already, or is an unlogged partition or child. It has a type that capture cannot print, a column of `regclass`, `regconfig` or the like, or a stored generated column that the replica computes |
| The transaction | It goes on to enable row security on one of the tables. It has truncated the table and written to it before |
| The number | The transaction fills over 500 tables or partitions, or 2,000 are waiting for the replica |
| A row | It has about 1 MB or more |
| The command | It fires no event trigger. A function or event trigger of yours alters a table meanwhile, or changes the rows of this one |

If capture is killed within moments of such a commit, and the walsender has to decode it again, each site closes the table by itself, and it is resynced.
A warm spare that takes over amid such a command reads the transaction from its beginning.
