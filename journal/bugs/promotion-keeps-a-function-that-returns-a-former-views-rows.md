# A promotion leaves out a function that returns a table's rows, if the replica has the same

Open. Stop.

**Found by.** A tester of [the fix for the replica's own functions](promotion-replaced-a-function-of-the-replica.md).

**How it showed.** Source and replica both had `rich() RETURNS SETOF accounts`. The report listed the source's as left out ("cannot change return type"). The replica's stayed, and returned the type `tidemark.former_view_...`.

**Cause.** The texts are equal, so the replica's is not renamed. But its type is that of the view, which the table replaces.

**What was tried.** Nothing was built. `OwnFunctions` would have to rename it too.

**How to avoid it.** Drop the replica's function, and run `promote` again.

**Test.** `function_on_both_sides_returns_a_tables_rows` in [it/known-issues](../../it/known-issues), expected to fail.
