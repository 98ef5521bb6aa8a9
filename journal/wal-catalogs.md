# Following the catalogs in the WAL

## The problem
The physical decoder read the tables' layouts by SQL after each schema change. Those are the present layouts, and the decoder is in the past. It therefore gave up whenever
DDL and rows came close together: at `TRUNCATE` and reload, at a column and its backfill, at two grants with a row between, at a new label beside any writer, and at any DDL
in a backlog. Over PostgreSQL's regression scripts that was 198 times. Above 200,000 rows a second the walsender cannot catch up afterwards.

Of 28 cases aimed at it, 16 gave up and 3 differed from `pgoutput`: a table that is published for part of a transaction lost its row, a replaced output function gave a wrong
value, and a renamed schema kept its name.

The roofline is no round trip at all. Every write to a catalog is in the stream that the decoder reads anyway, and a row should cost one lookup of its file.

## The options

| Option | Against |
|---|---|
| Read the layouts again, and withhold the output until the WAL reaches them ([the old way](physical-decoder.md), up to `79d61456`) | 300 ms for each DDL on 2,000 tables, and the handovers above |
| Have the event triggers report files and layouts | `TRUNCATE`, `VACUUM FULL` and unreported DDL fire none. Not built |
| Keep the catalogs' pages, as a standby does | No ordinary role can read a page. Not built |
| **Keep the catalogs' rows by `ctid`, and repeat each heap record** | SQL does not show all of a row's bytes; see below |

## Decisions

**A row is its first known bytes and its length.** A catalog's update is logged as the difference from the old row, so parsed values are not enough. `record_send` gives the
bytes of the fixed columns, of vectors and of short texts, but not of an `aclitem[]`. All that is needed lies before those, except `attmissingval`, which is kept as text until the WAL
shows it. Reading an unknown byte is a doubt, never a guess. The server is asked for its catalogs' columns, so the code has no offsets for any release.

**Visibility needs no snapshots.** Each version names the open subtransaction that inserted or deleted it. A transaction sees what is committed and its own.

**A layout is made when a row first needs it,** and remembers which keys it looked up. After DDL, checking those costs one array read each, so a temporary table in every
transaction does not remake 2,000 layouts. A transaction that has written to a catalog shares every layout that its writes do not concern.

**A rewritten catalog is read from its logged pages.** A mapped catalog's new file is in no row, so it is taken from the record that creates it, and checked against the relation map.
The old and the new file must then have the same keys.

**A restart replays a local log:** the snapshot, and the raw records that were followed.

| Where to keep it | Against |
|---|---|
| ZooKeeper | Megabytes, and a write for each temporary table |
| A table on the source | Writes there, and a round trip before the slot may move |
| A ledger | It would serve a failover too. Not built: a failover's backlog is seconds long |
| **The data directory** | Only that node has it |

Appends are not synced. A slot's `restart_lsn` is at a list of running transactions, and those are logged too. So the log is usable only if it has that very record, and the stream
must repeat it with the same checksum. That covers a lost tail and another history alike.

**A minor release is not on an allow-list.** That would send a source back to the walsender at each quarterly update. Instead a row's record must have known flags, and no
more pages of the table than its kind has.

## Unreported DDL
The followed rows say what a commit has altered, and where. A later report in the same transaction accounts for that. The rest holds the commit until a look has closed it
through ZooKeeper, as [any early closure](unreported-ddl.md). Closing within the commit would need no look, but a walsender that decoded that commit again would then make other frames.

A new file alone is no evidence, since `VACUUM FULL` gives one too. `ALTER TABLE` inserts the computed rows into the transient table one by one, and that is the evidence.

## Measurements
One run each, on a machine with a load of 80 on 32 cores.

| `core`, 500 tables, PostgreSQL 18 | |
|---|---|
| Catalog rows, and their share of the heap as estimated | 26,476; 8.1 MB |
| Reading them by SQL, in a cold JVM | 562 ms |
| Loading and replaying the stored log | 255 ms |
| Handovers in 28 s at 2,000 transactions a second with a day of 4.5 s, and in a backlog of 60,000 after a restart | None |

The cost for each row was not measured apart: it is two hash lookups, where it was one.

PostgreSQL's regression scripts, with every new table published, a comparison of the catalogs and a restart from the stored log after each script:

| Release | 15.14 | 16.16 | 17.12 | 18.1 | 19.0 |
|---|---|---|---|---|---|
| Commits that agree with `pgoutput` | 3,621 | 3,817 | 3,935 | 4,061 | 4,491 |
| Their changes | 887,514 | 910,970 | 920,455 | 923,617 | 940,760 |

None differed, and the decoder never gave up for DDL. On each release it gave up three times: for another access method, for `tsquery` and for `oidvector`. Left out were `subscription`,
`encoding`, `euc_kr`, and two scripts after which `pgoutput` itself fails on 16.16, 17.12 and 19.0. Statements that need the scripts' C library failed.

## What went wrong
- The PostGIS printer was written from the format, and lacked the byte that gives the byte order. The first comparison with a real server found it. The probes at the start could not:
  they check the server, and not the printer.
- The regression scripts move a table into `pg_catalog`, whose name `pgoutput` sends as empty. That was their one difference.
- The cache of layouts was first bounded by its number of entries. Each `TRUNCATE` left a whole layout in it, so 100,000 of them could have filled the heap. It now drops outdated entries whenever it has doubled.
- The first plan stored the catalogs only once the slot had passed their snapshot. A replicator that is stopped soon after its first sync would have had none.
- `pgoutput` is no exact oracle for a transaction that is open across a renamed label, a changed composite type or a change of the publication: its caches decide what it sends.
  The test of random DDL met that in its fourth run, since the decoder no longer gave up there. It now locks the table that it publishes.
- Scripts from the tip of a branch crashed the older test server, and `psql` 15 looped without end in one of them.

## Not built
The rows of `CREATE TABLE AS` are in the WAL, and the followed catalogs know their layout. But the table is not published while they are written, so a walsender would give the same
commit without them, and the two decoders have to make the same frames.

It would also gain less than it seems. The table's description is written after its rows, so no design can queue them for a table of the replica's before the statement ends, and the site has to wait while they are written.
[`created.py`](experiments/capture-rate/created.py) times that wait beside `CREATE TABLE` and `INSERT` in one transaction, whose rows are queued while the statement runs. That is the most that the WAL could give.

| Rows, with no key | `CREATE TABLE AS`, s | `CREATE TABLE` and `INSERT`, s | Machine |
|--:|--:|--:|---|
| 1,000 | 0.40, 0.52 | 0.13, 0.15 | Quiet |
| 100,000 | 1.55 | 0.92 | Quiet |
| 2,000,000 | 20.4 | Not measured | Quiet |
| 500,000 | 5.3, 6.3 | 2.4, 3.4 | Busy |

| Option | Against |
|---|---|
| Only the physical decoder gives the rows | After a handover or failover amid that commit, some channels would have their rows and others not. A resync's rows avoid that by a record in ZooKeeper, and by never being sent in chunks, which a large table needs |
| One more publication, `FOR ALL TABLES` and of inserts alone | Both decoders would give the rows, and no update would be refused. But it takes a superuser, a walsender would send every excluded table's inserts, and capture would have to spool rows until their table is described |
| The event trigger writes a small table's rows into its message | The same for both decoders, and it saves the resync's 0.3 s. But the trigger would read a user's table with the installer's rights, and every other consumer of logical messages would get the rows |
