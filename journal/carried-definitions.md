# The source's views, functions, grants and policies on the live replica

## The problem
On a real schema every row arrived and no report ran: views and functions came only with a promotion, copies made by hand went stale, and tables with row security were [denied](read-limits.md).
The definitions [already travelled with their commits](definitions-with-the-commit.md). Only the chosen options below were built; the others were dropped on paper.

## When they are made

| Option | |
|---|---|
| At the barrier, as tables' views are | A function or a grant cannot refuse until its LSN is published. A migration that changes amounts to cents, and the function that divides them, would give a wrong total in between. On a site that waits, that lasts minutes |
| In a trigger of the publishing statement | No retries and no eviction, and the replay of the reports is Java |
| **In the publishing transaction** | PostgreSQL then shows rows and catalogs in one commit, as on the source |

A `BEFORE` trigger skips a publishing statement that would pass DDL, and the gate runs it again in a transaction. An ordinary publication pays one index probe. One with DDL and nothing to make took 4 ms
more (PostgreSQL 15, one sample from the server's log). The gate keeps the replay in memory, and sends only the objects that a report has changed. New readings are compared on another thread.
A head gets the definitions from whichever copy answers first. A spare head gets none until it takes over, which is not measured on a large schema.

Tables' views can be ahead of the published LSN, with names swapped. What binds to such a view refuses as that does, and is made again at its LSN.

## Row security

| Option | |
|---|---|
| PostgreSQL's policies on the storage | They go by the view's owner, who is the same for all readers. One storage serves a partition and its parent, whose policies differ |
| The condition in the table's view | Its subqueries would read with the rights of the view's owner, who reads everything. Each change would need the view's lock |
| **An SQL function that the view passes its rows through** | It is inlined with the reader's rights, and replaced without a lock. It returns the row, so a column that is not granted becomes an error there |

The view is a security barrier, so a join does not probe its indexes; for the same shape of view that [cost 200 times](what-views-answer.md) on a join of 100 keys. Roles that bypass row security now pay that too.
A real policy on the storage that calls the filter, for an owner of the views who does not bypass it, would order the conditions with no barrier. That is not built.

A view reads a table as its owner, and a filter cannot know through which view it is read. So each of the source's views gets a copy of the table's view, bound by exchanging two names in `pg_class` while it is defined.
Rewriting the printed SQL would have had to tell a table from an alias, a type and a function.

## Whose rights
A promotion creates each object as its owner, inside the refresh of a materialized view. That takes a schema, a view and two event triggers for each statement, which is too much for a commit's way.
But with `check_function_bodies` off, defining a view or routine runs no code except the input of its literals. So Tidemark defines it itself, if the literals' types are beyond other roles' reach, and gives it away in the same transaction.

So there are still two ways of creating. They share the model of the definitions, the replay and the reserved words. A promotion withdraws what was carried and makes it again, since views are bound to the tables' views.
It could keep the routines that name no table.

## What went wrong on the way
- `tidemark.lsn()` does not see the LSN that its own transaction has published. So every change came half a second late, with the next reading.
- A view is replaced beside its reader by renaming it in `pg_class`. A session that holds the lock need not read invalidations, and showed new rows by the old definition. The guard now refuses it, and a filter checks its version.
- The recipe for readers grants every view, and so led past the policies through a view of the table's owner. Such a view now goes by the source's grants too (`may_read_through`).
- Revoking a column by revoking the table took the replica's own grant with it.
- A reading prints the OID of what is dropped meanwhile. The fuzzer found that this stopped publishing.
- On a head, an implicit cast calls a copy of the built-in function, which was taken for a stranger's.

## What was checked
`SourceDefinitionsTest` compares 20 queries for 4 roles with the source, after each of 10 migrations, a full resync and a promotion, on a single server and on a head.
[`answers.py`](experiments/views/answers.py) reads each view, and each table with row security, as each role on both servers (PostgreSQL 18.1, a single server):

| Pairs of role and view | The same rows | An error on both | Refused by the replica | Other rows |
|---|---|---|---|---|
| pagila (`5319fe9`, without pgvector): 8 views, 48 roles | 32 | 347 | 0 | 5 |
| The regression database: 220 views and tables, 46 roles | 1,362 | 8,543 | 201 | 14 |

Most of those roles may read nothing. In pagila the other rows are one view's `array_agg` without an order, and its materialized view is empty. Its 9 routines were made.
In the regression database they are three views of the clock and one of `pg_class`. That database was made without `regress.so`, nine of its scripts were run again without their `DROP`s, and the tables that `check` refuses were excluded.
30 of its relations were refused to some role: 10 are or read materialized views, 5 need a real table, 3 a sequence, 3 an excluded table and 2 a function in C; 4 read a table with row security; one each has `ONLY`, a constant of a table's row type, or text that PostgreSQL prints and cannot parse.
