# A new user's trial of real tables

**Result:** following the manual word for word found three faults of the product, two wrong pages and one wrong hint. No reader got a wrong row, and no commit was lost.

## Method

The release archive was unpacked outside the checkout, and the extension installed from it, once with `make` and once as the built library. The servers were PostgreSQL 18.6 with default settings.
An ordinary role owned the database, and the reader had only the source's grants. The schema had row security by a `SECURITY DEFINER` function, column grants, range partitions with a default, an enum, a domain, a composite,
identity and generated columns, GIN, GiST and expression indexes, three trusted extensions, views, materialized views and comments. Five to ten transfers a second ran during most steps. The machine was overloaded, so no time counts.

## What failed

| What | Cause | Now |
|---|---|---|
| `promote --source-lost --without-table` discarded that table's rows | A real table is emptied when its site passes the closure | [They are copied first](#keeping-the-rows-of-a-table-that-is-left-out) |
| `resync` waited for ever for a table that had failed, if that had been renamed while the site waited | It looked for the failure under the replica's name, and the status has the source's | The status has OIDs. `RealTablesFailoverTest` |
| `reload --like` from `versions` to real tables failed with "invalid privilege type EXECUTE for relation", if any table had row security or column grants | A table's row filter is a function that everyone may call. It was taken for an operator's grant, under the table's key | Only the source's routines count. `OperatingRealTablesTest` |
| The manual said that a backup saves time | The queues drop what is applied, so a base backup and a dump were both rebuilt, though seconds and about a minute old. The user's view then had to be created again | The page says so |
| The manual's `pg_dump -N 'tidemark*'` did not restore elsewhere without errors, and lost a domain's check | Event triggers, a cast, an access method and keyless tables' indexes refer to Tidemark's schemas | The page points to `export` |
| `check` asked for `CREATE EXTENSION` of trusted extensions | The hint was written for `versions` | Reworded |

These are left:

- After `promote --source-lost` with one node down, one node exits and the other runs on. Only a gate or an apply worker looks for a promotion, and both need ZooKeeper's majority.
  A watch in every node would have to tell a promotion from a switchover without ZooKeeper. That was too much for a process that does no harm, so it is a known issue, with no case.
- The first sync logs "left out the index" for one on an owner's function or an extension's operator class, and builds it moments later.
- After an upgrade, an INFO line calls the former release's stored catalogs corrupt, and hints at a failing disk.
- The owner's `pg_dump` of the whole replica is denied the schema `tidemark_data`. It works with `-n` or `-N`.
- `verify` exits with 1 on a healthy replica that has a GIN or GiST index, as the manual says.

## What worked

| Step | Seen |
|---|---|
| The README's commands | As written |
| `\d`, `\copy`, JDBC's metadata, SQLAlchemy 2.1's reflection | As on the source, but for what the manual lists: triggers, a generated column, a domain's check, and the indexes of keyless tables |
| Refreshing materialized views, also `CONCURRENTLY` | Right, also over row security |
| Own indexes, direct and declared | They outlasted a resync and two rebuilds |
| `export --privileges` | It restored without an error. Its schema differed only in the names of partitions' `NOT NULL` constraints, and it reported the extensions' owners as left out |
| `pg_basebackup`, and `pg_dump` with `pg_restore` | Both came back, with the user's table. The restore failed only to refresh materialized views |
| A failover of the source to a standby with a synchronized slot | The replica followed within 8 s, and `verify --rows` found no difference |
| An upgrade from `04c07c65`, then real tables by `reload --like` and `retire` | But for the grants that `--like` failed to copy, as written. 364 reads had the right sums. Four were refused during the upgrade, and three as the server restarted for the extension |
| Three nodes with TLS: `nodes handover`, `nodes replace`, then a lost source | 79 reads were answered, and the promoted database had every row |
| `destroy` | A dump of the source had no trace of Tidemark |

## Keeping the rows of a table that is left out

| Option | Against |
|---|---|
| Apply sets the files aside at each closure | It changes the path of all DDL. The rows would be those of the middle of a transaction, and a column's missing values would be lost |
| The command exchanges the files with an empty table's | A killed command would leave a readable table empty, and `--at-last-whole` impossible |
| **The command copies the rows before it lets the site go on** (`RescuedRows`) | It takes time and room in a disaster. That was not measured |

The copy is one transaction, at the LSN where the site waits, so a killed command leaves all or nothing, and a repeat finds it by name. It holds off schema changes meanwhile: the leader keeps trying the closure, and would end a session that only held the table.
The copy counts as the user's own table, so it keeps a type that the source has dropped. Only Tidemark's role may read it, and it has row security without a policy if the table had any, which keeps out `pg_read_all_data`.

The first version went by the tables that the status lists. An independent review pointed out that those are only the first hundred.

Two cases still lose the rows. A site that does not wait has emptied the table long before. And if the keepers' WAL is larger than the queues, a table that closes in it after the site has been told to go on is not copied.

## The reports again

None of [the 34 queries](reports-on-real-tables.md) failed or differed, at a tenth of the size and with one round each. The geometric mean was 0.98.
But `join_removed_by_unique` took 3.2 times a standby's time, and 2.3 in nine rounds at three tenths of the size. That is the price of [not trusting a unique index](bugs/a-plan-counted-on-a-dropped-constraint.md), and misses the goal of no query above 2.

## The older cases of bugs

The 97 black-box cases of the groups `first`, `forward`, `rights` and `failover` were written for `versions`, and are not in this repository. Each ran once from the archive, with the extension loaded in every server, so that a site of one server gets real tables.
The layout was confirmed in only two of their logs.

| Cases | Result |
|---:|---|
| 79 | Pass as written, on PostgreSQL 18 unless they name a release |
| 1 | Passes on 15. Its own set-up fails on 18 |
| 1 | Grants a membership only on the source, and waits for it on the replica, which real tables do not follow. With the grant made on both, and 8 rounds for its 30, it passes |
| 1 | Fails: [the wait for an LSN from before an offset](bugs/waiting-for-an-lsn-from-before-an-offset-times-out.md), which is open |
| 15 | Not run. Eight need heads, six upgrade a site of `versions`, and one needs pgvector |
