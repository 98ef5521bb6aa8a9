# Exports

## The problem

`pg_dump` of the replica gives Tidemark's storage and views, and with `-t` no rows. Tools find no keys there. An auditor wants an ordinary database.

| Option | Against |
|---|---|
| `pg_dump` of the source's schema, and the replica's rows | Needs that program and the source, and gives today's schema for last month's rows |
| Promote a clone | Twice the disk, and no cut-off |
| Read each shard's storage, in parallel | Would need every guard of the views a second time |
| **A script from the promotion's definitions, with the rows read through the views** | One connection; with shards the rows pass through the head |

Only the last was built. `PromotedTables` and `SequencePlanner` decide what it has, as they do for a promotion. A promotion retries what fails and a script cannot, so `OrderedScript` sorts
statements by the names in them.

It reads at a pin, with a transaction for each table. One snapshot would keep all row versions for as long as the export takes, and 2,000 tables' locks do not fit the default lock table.

A copy soon forgets old catalogs and definitions. So its collector stores those of each cut-off before it passes that, off the commit's way.

Owners, grants and policies name roles, and a script that has them stops on a server without those. They are behind `--privileges`. Row security stays enabled without them, so leaving them out opens nothing.

## The exact rules

The manual has the main cases. These are the finer ones.

The script gives an empty database the tables and their rows at one LSN, with partitions, keys, indexes, constraints, defaults, sequences, views, functions, triggers and comments: what a promotion has, and casts and operators too.
At a cut-off those are the definitions of that time. That includes the tables that were altered, rewritten or dropped since, also with their types, unless their storage was given up.
Indexes and materialized views are computed under the source's present settings, such as its time zone.
Sequences are set beyond every value that was given. One whose position is not known, as after it was dropped, refuses `nextval`, and a note says how to set it. The export shows its progress, lists what it has left out, and holds no snapshot for longer than one table takes.
