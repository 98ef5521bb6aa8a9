# A reader who sets out to can still have its function called for unpublished rows

Open. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** On a single server, with `SET cpu_operator_cost = 1e308`, a temporary function in a subquery is called for unpublished and replaced
rows of a table that the reader may read. It takes no right but `TEMP`.

**Cause.** The views are no security barriers, and rely on [their conditions being the cheapest](readers-function-sees-unpublished-rows.md). That subquery's
cost is NaN, which sorts before any number.

**What was tried.** The first way that was found is closed: an operator with the lowest `COST` under `ANY`, which the planner halves. A superuser sets
the comparison's cost to 0 in `pg_proc` (`HiddenRowsTest`). But no cost is safe. Only a security
level orders conditions whatever they cost. Row security gives one, but then no operator that is not leakproof can use an index: a look-up by a `numeric`
key scanned all 200,000 rows, in 21 ms instead of 0.05 ms. `security_barrier` made a join 200 times slower.
Refusing absurd cost settings would not close it. The same happened with default settings, by four nested subqueries over a temporary function with `ROWS 1e38`.
The cheap comparison stays, also in its slow form without a superuser: it does stop a reader's plain function, of any cost.

The views were then made barriers, on trial. That ends the case. But only leakproof conditions on constants then reach an index. On 500,000 rows (PostgreSQL 15, a busy machine, the best of five runs):

| Milliseconds | Today | With the barrier |
|---|--:|--:|
| A row by its `int` key | 3 | 2 |
| That row, joined to one more by its key | 3 | 90 |
| A row by a unique `numeric` | 2 | 166 |
| A row by an index on `lower()` | 2 | 240 |
| The first ten rows by the key | 2 | 110 |

Each of those four reads the whole table, and so grows with it. The replica would have the source's indexes, and most queries could not use them, which `ReaderTest` and `LongTransactionTest` forbid. So the barrier was not kept.
A policy on the storage that the planner folds to true would cost nothing while it is off. But nothing that the planner calls can tell whether the statement has such a subquery, except by its text.

**How to avoid it.** Revoke `TEMP` on the replica's database from `PUBLIC`, and give readers `CREATE` on no schema. A reader can then still learn of a hidden
row by an error, such as that of a cast.

**Test.** `reader_has_its_condition_tested_first` in [it/known-issues](../../it/known-issues), expected to fail.
