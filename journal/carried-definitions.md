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

## The exact rules with row versions

The manual has the main cases. These are the finer ones.

The error's hint, the status and `tidemark.not_carried` give the statement to run. Tidemark's own role is never refused. What you grant on the replica alone counts, unless it is a membership between two of the source's roles.
That includes what a role lost on the source before the first sync, so copy the roles when you set the replica up.

| On the source | On the replica |
|---|---|
| `ALTER ROLE ... SET` of `role`, of a setting that changes answers, or of a custom one such as `app.desk`. A custom setting of the database, or of the server if Tidemark may read its files | Set for the replica's database, in place of any value there. A setting for all databases that the source resets is reset for all databases |
| A membership is granted | Policies and `pg_has_role()` in carried definitions go by it. Grant it on the replica too, to pass privileges on |
| A membership is revoked | The member loses what the source has granted to that role, and gets 42501 if it sets the role. Until you revoke it on the replica too, the role's other members get those grants directly, the role itself has none, and the status warns |
| A grant to `pg_database_owner` | Goes to the owner of the source's database |
| A membership loses its `SET` option | A session that sets that role gets 42501 |
| A role is dropped or renamed, or loses `SUPERUSER`, `BYPASSRLS` or `pg_read_all_data` | Its sessions get 42501 for every replicated table, until you do the same on the replica |

| Cause | Way round |
|---|---|
| A materialized view | Create and refresh it yourself, and the views on it too |
| It uses a sequence, an excluded, unlogged or foreign table, or a collation of your own | Write your own under its name |
| It needs a real table: `ctid`, `xmin`, `tableoid`, `TABLESAMPLE`, or `GROUP BY` a key with other columns selected | The same. List all the columns in `GROUP BY` |
| A function in another language | Create it yourself, and the views that call it |
| As PostgreSQL prints it, it would call other functions than on the source: a view that is older than a cast which it would now use | Create it again on the source |
| It asks for privileges or memberships: `has_table_privilege()` and its like, `pg_auth_members` | Use `pg_has_role()` |
| A policy, or a view or function that it uses, looks at the catalogs: `to_regclass()`, `pg_class`, `pg_roles`, `information_schema` and their like. So may an `EXECUTE` of anything but one literal. In a body that is a string, a name without a schema counts for all its namesakes | Let it read a replicated table |
| The source has a cast between built-in types, a function or operator in `pg_catalog`, or an untrusted extension that overloads a built-in name. No routine with its body in a string is then carried. With a default operator class for an enum or composite type, nothing is | Create that on the replica. The reason names it |
| It searches text, and the source has altered the mappings of a built-in configuration, or gives a dictionary other options. A statement of your own that reads a table and may search text then gets 55000 | Alter them on every server of the site too, and rebuild the indexes that use them. `tidemark check` compares each server |
| On a head: a domain's check is not validated, or calls a function that is yours or not immutable. No routine is then carried, and no view that converts to a type of yours | Make it a table's check |
| The replica has another object of that name | Drop or rename that |

If a missing routine, type or relation has a namesake, a stub takes its name and raises an error, so that no search path leads to the other. That includes tables that are not replicated.
Catalogs and functions that describe a server, such as `pg_class` and `version()`, describe the replica: `to_regclass()` finds no sequence or unlogged table there. In a `SECURITY DEFINER` function, `current_user` may be a stand-in.

They stay, also under a name that the source has. A view, function, cast, operator or domain's check that is the same as the source's is taken over, with its grants, and follows from then on. One that differs is left
as it is, and listed as above. So is a view or function of yours that can no longer be carried, if the source has not changed it since.
A carried view or function that you alter is made again within a second, and `tidemark verify` reports it until then. To put your own in its place, drop it first.

Your grants on a carried view or function, and your views on it, survive its replacement, and follow renamed columns. These give 42883, and have to be created again:
- a view on a function or aggregate that the source drops, or gives other arguments, defaults or a result of another type;
- an index that calls a function which the source changes, and your views on that function.

A function in a check or default of yours keeps its old body, so that a dump still restores. Only its owner and superusers can call that. If a view or routine of yours calls it too, it gives 42883 except in a restore, so create both again.

| Change | When |
|---|---|
| DDL, `GRANT`, `REVOKE` | With its commit's LSN |
| More views and routines at once than a fifteenth of the lock table (426 with PostgreSQL's defaults) | With its LSN too, but tables raise 40001 until all are made |
| DDL just as a sync or a rebuild from the source begins, or during a switchover | The site raises 40001 until it has caught up with the end of that |
| What fires no event trigger, such as `REASSIGN OWNED`; a rename that overlaps other DDL | Up to 6 s later. A role that has lost its objects in that way, or has taken their owner's name, gets 40001 from before any later commit until then. So do its members, and whoever reads through its views and `SECURITY DEFINER` routines. On a site that lags, so can one that has given its oldest away |
| Memberships and roles' settings | Before any later commit is shown, and within about a second. So a site that lags has them early |

A view is replaced without waiting for its readers, unless a view of your own is built on it. Their statements finish. An older snapshot gets 40001 from a view or routine that has been replaced since, and from every table if an aggregate, cast, operator or type has. A `READ COMMITTED` transaction that has read it then gets 40001, as it may after a change of policies.
With `REPEATABLE READ` it goes on, by either definition. The old view is `tidemark_data._tm_replaced_…` until they are done.
When any routine is replaced or dropped, a `READ COMMITTED` statement that was being planned gets 40001, and so can the next one of an open transaction.
