# A plan keeps an `IMMUTABLE` function's rows across a change of state that is not confirmed

Fixed. Wrong answer.

**Found by.** An independent test of clients, behind a pooler. This is the remainder of [that find](the-present-kept-a-plan-of-a-cutoff.md).

**How it shows.** A function is declared `IMMUTABLE` and reads a table. A statement that was planned at a cut-off gives that result after `RESET tidemark.as_of`, or to a pooler's next client.
The other way round, a client that leaves out the confirmation is not refused if its session has confirmed that name before, and can get a plan of the present.

**Cause.** PostgreSQL runs nothing when a setting changes or a transaction ends, and does not say whether a setting is `LOCAL`. On the source, too, such a plan keeps an old result.

**Fix.** Such a function of the source's is `STABLE` on the replica (`folds_rows_into_plans()` in `guards.sql`). That is one whose text, or that of a routine that it names, has the word `FROM` or `TABLE` and the name of a table or view.
`extract(year FROM $1)` names none, and stays `IMMUTABLE`. A promotion restores the source's declaration. `tidemark.consistent_lsn()` still discards the plans in both directions.

**What was rejected.** A table's guard could discard the plans. But it cannot tell the planner's call from the executor's, so a function that is called for each row would be planned for each. A parallel query cannot discard.

**Cost.** A call with constant arguments now runs its query for each row, unless it is an index's condition; on a head each is a round trip. No new index on the replica can call such a function. Neither was measured.

**Limits.** A function that was made or vouched for on the replica keeps its declaration, as does one that an index, a check or a generated column calls there. So does one that puts its table's name together, or is older than that table, until it is next made.
Their plans keep a result as they do on the source after an `UPDATE`. Call `tidemark.consistent_lsn()` after each `SET` and `RESET`.

**Test.** `TodaysDefinitionsTest.checkImmutableFunctionsThatRead`
