# A guarded function that builds a row could read a later state than its statement

Fixed. Wrong answer.

**Found by.** The work on [functions that return a row](a-guard-broke-a-function-that-returns-a-row.md). It is the remainder of [an older bug](a-guard-gave-a-function-its-own-snapshot.md).

**How it showed.** After a cut-off, the source created a `VOLATILE` SQL function with the body `SELECT ROW(counted(), 'rows')`, where `counted()` is `STABLE` and reads a table. One statement at the present got 2 from its own call of that, and 3 through the function.
So it was for a body that called it only through an operator, or after a dollar quote.

**Cause.** With the guard as a second statement, PostgreSQL does not inline the function. A guard inside the expression needed a cast to the result's type, which was not safe for most types of fields. Wherever that was in doubt, the guard became a second statement.

**Fix.** A row is assigned to its type, in `tidemark.row_after_guard`, which converts each field as PostgreSQL does. So the rules on fields' types are gone. And a doubt now refuses: where the guard cannot go into the expression,
the function keeps the source's text, and if it has replaced another, every table refuses the earlier cut-offs and snapshots. That is for a row type that has one field, is a domain or polymorphic, or is [in a schema that a caller may be unable to use](a-guard-needed-the-use-of-a-private-schema.md).

**What was weighed.** None of these was built.

| Option | Against |
|---|---|
| No expression is rewritten, and every such function closes the cut-off | `VOLATILE` is the default, so an everyday deployment would close the books |
| Declare it `STABLE` | Wrong if it calls `random()`, also through a routine that changes later |
| A wrapper that calls an untouched copy | The copy needs the same name in a schema of its own, and every rule on dependencies would have to know it |

**Cost.** Such a function without a guard answers at a cut-off if it is new, or [if the query reads no table](a-new-label-shows-at-a-cutoff-without-a-guard.md). `tidemark.row_after_guard` stays in a promoted database.

**Test.** `TodaysDefinitionsTest.atACutoff`
