# An aggregate over all shards is a union of pushed-down ones

## The problem
`postgres_fdw` sends an aggregate to a shard only if it is over one foreign table, or is grouped by the partition key. So
`SELECT sum(balance) FROM accounts` fetched every row to the head: 5 to 8 s for 4 million, on 2, 4 or 8 shards alike.

## Options
Only the last was built.

| Option | What goes wrong |
|---|---|
| `dblink` in a `SECURITY DEFINER` function, with the reader's SQL | The text would run on the shards as Tidemark's user, and cannot be vetted |
| The same with only a table, columns and names of aggregates | No `WHERE` and no expressions; and second connections, which the fence, the choice of copies and `REPEATABLE READ` would all have to learn of |
| **A view for each table and shard, and the query once on each, in a `UNION ALL`** | Chosen |

Each branch is over one foreign table, so it is pushed down, and an asynchronous `Append` runs all of them at once. They are made from
the same `view.sql` as the table's own view, and use the same connections. So the LSN, rule 7 and the snapshot of a transaction need no new
code, and the function has the caller's rights: there is nothing to inject into.

These *portions* are granted to everyone, and test the caller's right to the table's own view, as they are planned and again as they run.
Copying grants to them would have missed every later `GRANT` and `REVOKE`.

The query names its table `shard`. Shadowing the table's own name would read better, but a query that wrote `public.accounts` would
then count every row once for each shard, in silence.

## What went wrong
A sum was pushed down, and `GROUP BY held % 100` was not: the planner expected nearly as many groups as rows, and saw no gain.
The function now plans with the head's work priced 400 times as high.

## What it costs
One more view for each table and shard on a head. The reader has to write the second step of the aggregate. Joins are still made on the
head. The figures are in [performance](../docs/performance.md#readers).
