# A promotion left out a function that returns a table's rows, if the replica had the same

Fixed. Stop.

**Found by.** A tester of [the fix for the replica's own functions](promotion-replaced-a-function-of-the-replica.md).

**How it showed.** Source and replica both had `rich() RETURNS SETOF accounts`. The report listed the source's as left out ("cannot change return type"). The replica's stayed, and returned the type `tidemark.former_view_...`.

**Cause.** The texts are equal, so the replica's is not renamed. But its type is that of the view, which the table replaces.

**Fix.** A function is renamed too if its arguments or result have a type that gives up its name (`namesakes.sql`).

**Cost.** None.

**Test.** `CopiedByHandTest`
