# An aggregate over all shards is a union of pushed-down ones

## The problem
`postgres_fdw` sends an aggregate to a shard only if it is over one foreign table, or is grouped by the partition key. So
`SELECT sum(balance) FROM accounts` fetched every row to the head: 5 to 8 s for 4 million, on 2, 4 or 8 shards alike.

## Options
Only the last was built.

| Option | What goes wrong |
|---|---|
| `dblink` in a `SECURITY DEFINER` function, with the reader's SQL | The text would run on the shards as Tidemark's user, and cannot be vetted |
| The same, accepting only a table, columns and names of aggregates | No `WHERE` and no expressions. It also opens a second set of connections, which fencing, the choice of copies and `REPEATABLE READ` would all have to cover |
| **A view for each table and shard, and the query once on each, in a `UNION ALL`** | Chosen |

Each branch is over one foreign table, so it is pushed down, and an asynchronous `Append` runs all of them at once ([no other read may](bugs/a-subquery-through-a-head-lost-rows.md)). The per-shard views are made from
the same `view.sql` as the table's own view, and use the same connections. So the LSN, the refusal of a shard that is behind (rule 7) and a transaction's snapshot need no new
code. The function that builds the union runs with the caller's privileges, so SQL injection gains nothing.

These per-shard views, called *portions*, are granted to everyone. They check the caller's privilege on the table's own view, when they are planned and again when they run.
Copying grants to them would have missed every later `GRANT` and `REVOKE`.

The reader's query refers to the table as `shard`. Shadowing the table's own name would read better, but a query that wrote `public.accounts` would
then silently count every row once for each shard.

## What went wrong
A sum was pushed down, and `GROUP BY held % 100` was not: the planner expected nearly as many groups as rows, and saw no gain.
The function now plans with the head's work priced 400 times as high.

## What it costs
One more view for each table and shard on a head. The reader has to write the second step of the aggregate. Joins are still made on the
head. The figures are in [performance](early-figures.md#readers).
