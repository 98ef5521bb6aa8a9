# Other people's code

## The problem
A [black-box fault test](promise-checks.md#breaking-in), acting as an ordinary user of the source, put a function into a partial index. The planner evaluates (constant-folds) such an expression
whenever the table is queried, so the initial sync and `verify` called the function with Tidemark's privileges, which in the quick start are a superuser's. `pg_dump` is not
affected: a plain `COPY` is not planned. Promotion had the same defect in many more places: with the traps in `hostile-owner.sql`, commit `995185f` ran
that user's code as a superuser 35 times in one promotion. Now it never does.

## On the source
| Option | Against |
|---|---|
| A plain `COPY` | It has no ranges of pages and no `ctid`, so the sync could be neither parallel nor resumable, and `verify` would have to fetch every row |
| `SET ROLE` to the owner | The owner's function can set the role back |
| Refuse tables with such indexes | It was the fallback, and could be raced: `CREATE INDEX` does not wait for a reader |
| Close that race with a lock | The weakest that would do conflicts with vacuum, and needs more than `SELECT` |
| **Always run the query inside a `SECURITY DEFINER` function of a less privileged role** | The source holds a piece in memory before it sends it |

That role is the table's owner if Tidemark may act as the owner, and otherwise a role without any privileges. A temporary view owned by Tidemark gives it the rows: PostgreSQL checks
access to a view's tables as the view's owner, but plans the query as its reader. That also covers forced row security, so the protection does not depend on what the table contains.

The first version committed its function. That made a user's `DROP ROLE` fail, and set off their event triggers. Now it is made in the reading transaction,
with event triggers off, and rolled back.

Two more holes turned up. Planning a query on a superuser's partition evaluates the partition key of its parent, which may belong to an ordinary user; a new test found that.
And Tidemark read sequences by name every second, so a user could put a view under that name; we found that by reading the code.

| PostgreSQL 15, 3 cores, load average about 70 | A superuser's tables | Another role's tables |
|---|---|---|
| Initial sync of 3 million rows, three runs in turn | 5.1, 5.9, 5.8 s | 7.0, 5.8, 6.1 s |
| `verify` of them | 13.3, 11.2, 11.3 s | 10.8, 11.3, 12.8 s |
| Initial sync of 300 empty tables, one run | 4.3 s | 6.7 s |
| Their promotion, until writable, one run | 6.0 s | 17.0 s |

So the cost for each row is within the noise of that machine, and the cost for each table is not.

## In a promotion
We gave up trying to list the statements that evaluate an expression. Opening a partitioned table folds its key, `SET NOT NULL` folds every check, and merely
parsing `'{1}'::some_domain[]` runs that domain's check. So every statement that alters an object, or has an expression, runs as the object's owner.

A `SECURITY DEFINER` function is not enough here, since the transaction commits: a deferred trigger or a held cursor would run after the function has returned.
PostgreSQL forbids those in a *security-restricted operation*, and the refresh of a materialized view is one that SQL can start. Each such step therefore runs inside
the refresh of a one-row view that belongs to the owner. Even there the owner's code can create a temporary type, so `pg_temp` comes last in every search path.

If Tidemark's role cannot act as the owners, it could refuse to promote, but that is the wrong answer on the day of a disaster. Instead it creates the tables, leaves users' code
out, and says what to grant. A second run adds the rest.

## On promoted shards
A shard runs a table's checks and index expressions as whoever is connected, and the head connected as Tidemark's user.

| Option | Against |
|---|---|
| `options '-c role=...'` on the foreign server | A user's function can set the role back |
| Keep users' code off the shards | Checks would become triggers on the head, and partition keys, generated columns and unique indexes that use users' functions would each need a substitute |
| One unprivileged role for all tables | One user's code could read and write everyone's tables |
| **A login for each set of roles that have code in a table** | `pg_hba.conf` has to admit it, and a transaction over two owners' tables uses two connections |

If the login is refused, the tables are unreachable and the report says why. Falling back on Tidemark's user would reopen the hole unnoticed.

## A superuser's objects, and what is lent
A superuser's object may use an ordinary role's code. `definitions.sql` follows `pg_depend` from each ordinary role's functions, views and domains to everything that uses them. Such an object is lent to that role while its steps run.
Leaving the object out would have cost a promoted database its indexes and checks.

A role's code could use what a step lends it, for instance to take a name in a schema where it may not create anything. Comparing the role's objects before and after each step
would take time in proportion to the schema, and would miss a `GRANT`. An event trigger that exists only inside the step counts the DDL commands in progress, and refuses one that
starts inside another.

## Left open
See [security](../SECURITY.md#other-peoples-code).
