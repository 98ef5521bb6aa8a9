# At a cut-off, `consistent_lsn()` in a select list discarded all plans for each row

Fixed. Stall.

**Found by.** An independent test of [the fix for a second visit](a-second-visit-to-a-cutoff-kept-a-plan-of-the-present.md), which caused it.

**How it showed.** 5,000 rows took 8.1 s on a busy machine.

**Cause.** Every call ran `DISCARD PLANS`. That was foreseen, and taken for a small cost.

**Fix.** The one call in a client's own query does so only for its first row.
A first version skipped it in routines too, unless their text looked like a confirmation. An independent test then got a plan of the present at the cut-off, through `RETURN tidemark.consistent_lsn()`.

**Cost.** A routine's query that makes the call for each row stays that slow. By reading, a client's query still keeps its plans if a routine changes the setting between its rows, and confirms nothing.

**Test.** `TodaysDefinitionsTest.atACutoff`
