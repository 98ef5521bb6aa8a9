# Other people's code

## The problem
An [outside check](../docs/promises.md) put a function into a partial index, as an ordinary user of the source. The planner folds such an expression
whenever the table is queried, so the copy and `verify` called it with Tidemark's rights, which in the quick start are a superuser's. `pg_dump` is not
affected: a plain `COPY` is not planned. Promotion had the same fault in many more places: with the traps of `hostile-owner.sql`, commit `995185f` ran
her code as a superuser 35 times in one promotion. Now it is never.

## On the source
| Option | Against |
|---|---|
| A plain `COPY` | It has no ranges of pages and no `ctid`, so no parallel or resumable copy, and `verify` would have to fetch every row |
| `SET ROLE` to the owner | Her function can set it back |
| Refuse tables with such indexes | It was the fallback, and could be raced: `CREATE INDEX` does not wait for a reader |
| Close that race with a lock | The weakest that would do conflicts with vacuum, and needs more than `SELECT` |
| **Always run the query inside a `SECURITY DEFINER` function of a less privileged role** | The source holds a piece in memory before it sends it |

That role is the owner if Tidemark may act as her, and otherwise one without any rights. A temporary view of Tidemark's gives it the rows: PostgreSQL checks
a view's tables as its owner, but plans as its reader. That also covers forced row security, so nothing is left that depends on what the table contains.

The first version committed its function. That made a user's `DROP ROLE` fail, and set off their event triggers. Now it is made in the reading transaction,
with event triggers off, and rolled back.

Two more ways in turned up. Planning a query of a superuser's partition evaluates the partition key of its parent, which may be hers; a new test found that.
And sequences were read by name every second, where a view could take the name; that was found by reading.

| PostgreSQL 15, 3 cores, load average about 70 | A superuser's | Another role's |
|---|---|---|
| First copy of 3 million rows, three runs in turn | 5.1, 5.9, 5.8 s | 7.0, 5.8, 6.1 s |
| `verify` of them | 13.3, 11.2, 11.3 s | 10.8, 11.3, 12.8 s |
| First copy of 300 empty tables, one run | 4.3 s | 6.7 s |
| Their promotion, until writable, one run | 6.0 s | 17.0 s |

So the cost for each row is within the noise of that machine, and the cost for each table is not.

## In a promotion
Listing the statements that evaluate an expression was given up. Opening a partitioned table folds its key, `SET NOT NULL` folds every check, and merely
parsing `'{1}'::some_domain[]` runs that domain's check. So every statement that alters an object, or has an expression, runs as the object's owner.

A `SECURITY DEFINER` function is not enough here, since the transaction commits: a deferred trigger or a held cursor would run after the function has returned.
PostgreSQL forbids those in a *security-restricted operation*, and the refresh of a materialized view is one that SQL can start. Each such step is therefore
the refresh of a one-row view that belongs to the owner. Even that lets her create a temporary type, so `pg_temp` comes last in every search path.

A role that cannot act as the owners could refuse to promote, but that is the wrong answer on the day of a disaster. It makes the tables, leaves users' code
out, and says what to grant. A second run adds the rest.

## On promoted shards
A shard runs a table's checks and index expressions as whoever is connected, and the head connected as Tidemark's user.

| Option | Against |
|---|---|
| `options '-c role=...'` on the foreign server | Her function can set it back |
| Keep users' code off the shards | Checks would become triggers on the head, and partition keys, generated columns and unique indexes with her functions would each need a substitute |
| One role without rights for all tables | Her code could read and write everyone's tables |
| **A login for each set of roles that have code in a table** | `pg_hba.conf` has to admit it, and a transaction over two owners' tables uses two connections |

If the login is refused, the tables are unreachable and the report says why. Falling back on Tidemark's user would reopen the hole unnoticed.

## A superuser's objects, and what is lent
`definitions.sql` follows `pg_depend` from each ordinary role's functions, views and domains to all that uses them. Such an object is lent to that role for its steps.
Leaving it out would have cost a promoted database its indexes and checks.

A role's code could use what a step lends it, for instance to take a name in a schema where it may not create anything. Comparing the role's objects before and after each step
would take time in proportion to the schema, and would miss a `GRANT`. An event trigger that exists only inside the step counts the DDL commands in progress, and refuses one that
starts inside another.

## Left open
See [security](../docs/security.md#other-peoples-code).
