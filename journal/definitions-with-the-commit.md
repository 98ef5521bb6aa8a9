# Definitions that travel with their commit

## The problem
Defaults, constraints, views, functions and grants were [read from outside](definitions-from-outside.md), after the DDL had been passed on. So a promotion after a lost source
[could lack DDL that readers had been given](bugs/promotion-lost-published-ddl.md). Some 900 lines guessed at what was missing: they renamed tables and columns in printed SQL, made up
partitions' indexes and defaults, and had bounds and keys sent along with the schema changes. Each guess had corners, and a dozen bugs came from them.

## The options
Only the last was built. The others were dropped on paper, for the reasons given.

| Option | Against |
|---|---|
| A site publishes no DDL commit until it has stored a later reading | A full reading of 2,000 tables takes 0.4 to 0.6 s. A copy that is away when capture and the source are lost never gets it, and would have to end at the first DDL, although the queues have hours more |
| Capture holds the commit, reads only what has changed, and queues that with it | All commits wait for a scan of the catalogs (40 to 80 ms). In a backlog the reading is from the future: a partition may have been dropped since. A table that the next migration has locked cannot be printed. What capture emits would no longer follow from the WAL |
| Capture announces its reading through the WAL, and nothing is published in between | In a backlog that is all of it |
| The trigger prints the whole schema | This was the first design, and wrote 731 MB for one schema load |
| **The trigger prints the objects that the command has changed** | The user's command pays for it. It has to find out what has changed |

The last is the only one that is exact at every LSN, also in a backlog, and no commit waits for it. It is also what views and grants need if they are to follow the source live.

## How it works
`definitions.sql` is one query for both uses. Each item has the OID of the schema, relation, type or routine that it belongs to, so a report replaces all items of the objects that it names.
Readings remain as the base, and for what fires no trigger. A promotion takes the last one at or below its LSN, and replays the reports that its snapshot did not see.

`report-definitions.sql` finds the objects:

| The command | How |
|---|---|
| Most | PostgreSQL names them. An index, trigger or constraint stands for its table |
| On a parent; dropping an index | Among the tables that the transaction has locked, those whose catalog rows differ from when it last looked |
| `GRANT`, `REVOKE` | PostgreSQL names nothing. The catalog rows with privileges that the transaction wrote |
| With `RENAME` or `SET SCHEMA` in its text | Also what depends on the object, since that prints the name |
| Dropping a column, or altering a composite type | Likewise, since lists of aliases and constants of row types go by position |

Printing runs in a subtransaction that is rolled back, which releases its locks. It passes over what others have locked, and waits 1 ms at most. What it could not print [is known](bugs/ddl-that-cannot-be-printed-holds-back-the-grants.md).

Whose code an object may run is a closure over the whole schema. For a few objects the query first goes down from them to the code, and then up to all that uses them. The replay only ever adds such items to other objects, which errs on the careful side.

`ReportedDefinitionsTest` compares the replay with a fresh reading after each of some 150 steps. Two histories were also played once on PostgreSQL 15, and `pg_dump` compared after `promote --source-lost`:
LedgerSMB's schema, migrations and first 12 modules (1,607 reports, with no reading after the 60th migration), and pagila with some 110 further statements (476 reports, no reading).
They showed the dropped column below, and [a schema that stays](bugs/a-dropped-schema-stays-on-the-replica.md).

## What it costs
Processor time of the user's backend on PostgreSQL 15, with 2,000 tables, 1,000 partitions, 500 views and 500 functions of an ordinary role. The machine had four times as many
busy threads as cores, which about doubles such figures: [an idle one](schema-tracking.md#what-it-costs) had given 20 ms where this has 37. One run each; medians of 7 to 20 statements.

| | The trigger without definitions | With them |
|---|---|---|
| `ADD COLUMN` | 3.5 ms, 2 kB of WAL | 9.4 ms, 10 kB |
| A new partition | 12.7 ms | 16.0 ms |
| Replacing a function | 0.6 ms | 5.2 ms |
| `GRANT` | 31 ms | 26 ms in one run, 56 in another |
| The first DDL of a session | 37 ms | 151 ms |
| `ADD COLUMN` on 1,000 partitions | 0.24 s, 2.4 MB | 1.6 s, 5.2 MB |
| 150 tables and 1,950 statements | 6.7 s, 10 MB | 20.7 s, 18 MB |

So loading a schema now misses [its goal](schema-tracking.md#what-it-costs) of three times the time without Tidemark by a further factor of three, and a table stays locked for that much longer.
That was chosen over making every other commit wait. Most of a session's first statement is planning the one large query; a smaller one for plain tables was not tried.

## What went wrong on the way
- The first version took 40 ms for one table, of which 10 were spent running. The rest went into allocating hash tables for the planner's estimates. With `work_mem = 256kB` it takes 3 ms.
- One long pattern for the schemas to leave out took 3 ms at each call on 15. Replacing it by prefixes, and planning what belongs to no object only when it is needed, together took `ADD COLUMN` from 13.9 to 9.4 ms.
- A branch that is switched off still locks its catalogs, so a lock on `pg_largeobject_metadata` kept a `REVOKE` from being printed. Those branches are now left out of the text. The figures above are from before that.
- With nested loops forced, the columns of 100 tables were aggregated 100 times, until that step was materialized.
- A sequence listed all columns that use it, so each new partition would have printed all its siblings. A use now belongs to its table.
- `DROP IDENTITY` drops its sequence without an event, and `OWNED BY` does not name the table that a sequence leaves. The replay tidies up after both.
- `CREATE EXTENSION` runs `ALTER EXTENSION` in its update scripts, and so counted as unprintable.
- The lock timeout of 1 ms also covered writing the report, where no error is caught. With `pg_attribute` or `pg_proc` locked for 20 ms in every 120, 42 of 480 commands [failed](bugs/a-brief-lock-on-a-catalog-failed-users-ddl.md).
- The replay [trusted a report](bugs/replayed-definitions-could-be-out-of-date-unsaid.md) that had missed a pruned one, and a dropped column printed no view.
- The setting that remembers what a long transaction has printed was a list with commas, and so is a `ctid`. Twenty grants then printed 210 tables.
