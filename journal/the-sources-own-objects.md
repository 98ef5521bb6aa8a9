# The source's own objects on real tables

**Decision:** owners, keys, constraints, policies and the rest are PostgreSQL's own objects on the replica. The code that follows definitions makes them, in the commit that has them and without a scan.

## The problem

Real tables had only columns, a key and plain indexes, under Tidemark's names and owner. Row security refused all who did not see every row, `GROUP BY` a partitioned table's key failed, and tools found no foreign keys.
A promotion would have had to build every unique index and validate every constraint.

## Options

| Question | Options | Chosen, and why |
|---|---|---|
| Where they come from | The catalog's description, which is checked; or the printed definitions | The definitions, which have them all already, for a promotion. Columns, the key and the list of indexes stay with the catalog, since rows depend on them |
| What is there already | A record of each statement and its undoing; or the replica's catalogs | The catalogs, printed as the source prints them. A renamed column then changes nothing, and whatever was taken away for a schema change comes back by itself |
| A unique index | Build it unique; or build it plain and set the flag | The flag. The sync, schema changes and the background builder stay as they were, no build can fail on rows that are out of the source's order, and no reader is locked out |
| Constraints without a scan | `NOT VALID`, then update the catalog; or have the extension set `skip_validation` | The second. It is what `CREATE TABLE` does, and before 18 a partitioned table takes no foreign key that is `NOT VALID` |
| Foreign keys | Without their triggers; or whole | Whole, so that a promotion has nothing to add. They are removed by deleting their rows from the catalogs, since `DROP` locks out the readers of both tables. A truncation or a detach sheds them, and the same commit makes them again |
| Users' code | Run each statement as the owner, as a promotion does; check names beforehand; or a hook on function calls | The hook. PostgreSQL simplifies checks and index expressions as the caller in `ATTACH PARTITION`, `SET NOT NULL` and any `DELETE`, so a list of statements would never have been complete |
| Roles that differ from the source's | Alter the replica's roles; compute each policy's members; or refuse | Refuse. Roles belong to the whole server. `tidemark.admit()` compares, once for each session and table, which policies apply to the role on either side |
| An index of a user's that rejects a row | Resync the table; or take the indexes out of use | The second, in the catalogs, at the failure that would have closed the table. Each is then built again, and the one at fault fails by itself |
| Publications | Feed them; or refuse | Refuse. A table that is replaced would drop out of one without an error, and a batch does not keep the source's order of rows, which a subscriber's constraints would need. A slot alone is safe once a single process writes |

An owner is an ordinary role, and ownership is a lot: it could grant its table to a role that keeps it, hold up apply with `CREATE INDEX`, or rename a schema under Tidemark's statements. `guard_owner.c` takes those away.
In return Tidemark trusts its own types in a schema that it does not own.

## What failed

- A view that groups by a key was still not carried, since the check of its dependencies knew no constraints.
- The hook for a function's end comes after PostgreSQL has kept the function's settings, if that has a `SET` clause. So the hook for its start puts a wrapper in the handler's place.
- The fuzzer has a policy on `ctid`. Real policies would have applied it to other places than the source's, and shown other rows. Such a policy is not carried.

## Not solved

- Partitions by an enum, an expression, or a range of text under the locale still inherit from an empty table.
- An exclusion constraint can only be added by building its index, so a large table gets it at a promotion.
- A role whose memberships differ between the two servers is refused where that changes its policies. Row versions go by the source's memberships instead.
- Users' indexes are kept in the database, so they do not outlast an empty disk.

## The exact rules

The manual has the main cases. These are the finer ones.

| On the source | On the replica |
|---|---|
| Tables, columns, `NOT NULL`, defaults, identities, checks, foreign keys, comments, storage parameters, statistics targets and objects | The same. Constraints are valid without a scan, and no row is checked against them |
| Owners of tables, sequences and schemas; privileges on tables, columns, views and sequences | The same. If an owner is missing here, or has members that it lacks on the source, a stand-in has its tables |
| Primary keys, unique constraints and indexes | The same, under their names. A new one on a table over 256 kB is built in the background, and so comes later, as does a foreign key or a view that needs it |
| Row security | The same policies. A role gets 42501 if one that applies to it is not carried, or if its memberships or `BYPASSRLS` here would give it other rows than on the source |
| Row security or grants on columns anywhere in a partitioned table | Only the source's grants count for its tables |
| Views and routines | Carried |
| Materialized views | Made without rows, and again if their definition or owner changes. Their owner can `REFRESH` them on the replica |
| Sequences | Their values follow within about a second for each thousand sequences, and belong to no snapshot. `nextval` and `setval` raise 25006, as on a standby |
| Partitions | The same, if the key is of plain columns of common built-in types, and no range of text under another collation than `C`. Outside UTF8, text can only be listed. Otherwise they inherit from an empty table, a query scans them all, and they have no foreign keys |
| Generated columns | Plain columns where the WAL has their values. A virtual one is stored on a server before 18, and before 17 a new expression costs a resync. A stored one that the replica computes is not proven again after an upgrade of the server's libraries |

| A role that is | May |
|---|---|
| Anyone | Not write to a replicated table or alter it, and not publish it. A logical slot in the database gets whole transactions, and has one process write them while it exists |
| The table's owner | Vacuum and analyze it. Create and drop indexes of its own, `CONCURRENTLY`, not unique, and with built-in functions only. That takes `SET default_transaction_read_only = off`, and `CREATE` on the schema |
| The owner of a view, routine or sequence | Refresh a materialized view. Not alter, replace, drop or grant any of them |
| A superuser | Also grant, comment, and add statistics and other indexes that are not unique |

If a row does not fit an index of yours, the row wins: your indexes on that table are built again, and the one that fails waits in `tidemark_data.users_index` with the reason, until the next start.
Autovacuum keeps statistics and the visibility map up. Tidemark analyzes a parent once a tenth of its rows are in partitions that have been analyzed since.

A read raises 40001 if the server has not yet proved since its start that it is current, if the table is closed, or if the snapshot is older than
a change to the table that it would see wrongly. So it does, once, in an open transaction whose statement uses a function or schema that has just been changed.
`tidemark.consistent_lsn()` and `wait_for_lsn()` work as in the other layout.

Until the server has proved that, `pg_stats` raises 40001 as well, and so does a name that does not exist. A superuser is answered in both cases.
