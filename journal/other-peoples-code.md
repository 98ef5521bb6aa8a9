# Reading a table runs its owner's code

## The problem
An [outside check](../docs/promises.md) put a function into a partial index, as an ordinary user of the source. The planner folds such an expression
whenever the table is queried, so the copy and `verify` called it with Tidemark's rights, which in the quick start are a superuser's. `pg_dump` is not
affected: a plain `COPY` is not planned.

## Options
| | Against |
|---|---|
| A plain `COPY` | It has no ranges of pages and no `ctid`, so no parallel or resumable copy, and `verify` would have to fetch every row |
| `SET ROLE` to the owner | Her function can set it back |
| Refuse tables with such indexes | An application's own function in an index is common, and the check can be raced |
| Plan inside a function of the owner's, and fetch from a cursor outside | Her code runs in our session, and might put another cursor in its place |
| **Run the query inside a `SECURITY DEFINER` function of the owner's** | The source holds a piece in memory before it sends it; it needs a superuser or a member of the role |

The last was chosen (`postgres.Sandbox`), and the refusal is what remains where it is not possible. Her code still shares our session, so its
settings are rolled back and its prepared statements dropped after each query. Tables whose owner has our rights anyway are read directly.
The options were reasoned about, and the cost to the copy was not measured: the bench's tables belong to its superuser.

## Left open
The race in the refusal, and what a promotion runs while it makes checks and partitions: see [security](../docs/security.md#other-peoples-code).
