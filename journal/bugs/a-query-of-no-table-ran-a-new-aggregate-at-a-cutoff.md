# A query that read no table ran a replaced aggregate at a cut-off

Fixed. Wrong answer.

**Found by.** A reading of [what has no guard](a-new-label-shows-at-a-cutoff-without-a-guard.md).

**How it showed.** The source replaced an aggregate. At an earlier cut-off `SELECT total(1)` gave today's result. So it was for a cast, an operator, a function that had become `STRICT`, and a replaced type that a column uses.

**Cause.** These can hold no guard, so every table refuses instead. A query without a table met none.

**Fix.** `tidemark.consistent_lsn()`, which every reader of a cut-off has to call, refuses for the same changes. A session that has confirmed before the change is not reached.

**Cost.** No query that could read a table is lost. To go on with today's definitions, set `tidemark.allow_new_definitions` before the call.

**Test.** `TodaysDefinitionsTest.atACutoff`
