# Gathering the shards in a promotion

## The problem
A promoted sharded site used to be a writable head over its shards. Through `postgres_fdw` that could be neither atomic nor isolated, had no foreign keys, and
needed guards for `ONLY`, unique indexes, inheritance and dumps. Seventeen entries in [the bugs](bugs/README.md) came from it, and three were wrong answers that no guard could end:
[half a transaction](bugs/promoted-shards-are-not-one-database.md), [a missed `ONLY`](bugs/a-promoted-head-can-still-miss-only.md) and [a restored head](bugs/a-restored-promoted-head-can-answer-wrongly.md).

## The options
| Option | Outcome |
|---|---|
| More guards on the head | The widest search for `ONLY` made a read by key 6 to 15 times as slow, and still missed some |
| Two-phase commit through `dblink` | Built, and worse: a transaction did not see its own writes |
| Gather into the head | Not built. Clients would keep their address, and users' objects on the head would pass over. But all rows move and not all but one shard's, a head's machine is sized for no rows, and its catalogs are edited (casts, the default collation, the volatility of built-in functions), so it would not be an ordinary database |
| **Gather into a shard** | A copy behind a head was already converted like a single server if it was the only shard. So the conversion has one path, and needs no head |

## How
All shards are rewound, and the steps are planned. The list of what to copy is stored in the same transaction as the primary's steps, and each shard's part of a table is copied in the
transaction that marks it. A first trial copied before planning. But planning is repeated after a kill, and may rebuild a table that was in its resync from its earlier rows, which the marks know nothing of.

The rows travel as text through the command, since binary `COPY` has the OIDs of users' types in arrays and composites. Shards keep their rows, and tables get their names only after the last row has come.

A closed table's last whole rows are gathered too. If the shards do not all have them as of one LSN and with the same columns, each keeps its part.

## Room
PostgreSQL has no function for free disk space. Writing a ballast table would prove it, but takes as long as the copy and can fill the disk under a running replica's WAL.
So the server runs `df` through `COPY FROM PROGRAM`. A role that may not do that gets the size and a warning, and no refusal: a full disk only delays, since the command resumes.
`pg_database_size` is tried first, as it takes no lock. It counts old row versions too, so the tables are measured before anything is refused.

## Measured
From the fence until the tables take writes, on PostgreSQL 15, with the three shards in one server:

| Rows | How | Seconds |
|---|---|---|
| One million | A first trial, with one connection, on two cores | 4.9 |
| Three million, in three tables with a key and one more index each. Two million are copied | Six connections, on four cores of an overloaded machine; two runs | 11.4 and 11.8 |

The tables' hashes equalled the source's in the run that compared them. The rows go into tables that have their indexes. Dropping those and building them afterwards may be faster for large tables, and was not tried.

## Details that the manual leaves out

### What a sharded replica becomes

**One ordinary database.** The most advanced copy of each shard is brought to the final LSN. The first of them that has room becomes the
primary, and the others' rows are copied into it before step 5. The command names it before it asks, and so does the report's `write_to`.
**Point your clients there:** every head raises 40001 with that address, and the heads and the other copies are read-only by default.

- **Room.** The primary needs disk space for the other shards' tables and indexes, and as much again for WAL, up to `max_wal_size`. If no shard has that, the command
  refuses before it stops the source or fences anything. It asks by running `df` on the server, so without a superuser or `pg_execute_server_program`
  it only prints how much is needed. If the disk fills all the same, enlarge it and run the command again.
- **Time.** No table can be read or written until all rows are there (figures). An interrupted command copies only the tables that are missing.
- **The primary's server** needs the source's roles and extensions, your clients in its `pg_hba.conf`, and a standby of its own: the other copies are no longer kept up to date.
- **What you made or granted on a head stays there,** and is listed. Your own tables there can still be read and dumped.
- **The other shards** keep their rows in schema `tidemark_data`, and can be dropped once the command has finished, unless the report names a table on one.
  That happens only for a closed table's rows that could not be added to the primary's.

A site with **one** shard behind a head is promoted in the same way, with nothing to copy.
