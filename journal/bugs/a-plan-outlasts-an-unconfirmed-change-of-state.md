# A plan keeps an `IMMUTABLE` function's rows across a change of state that is not confirmed

Open. Wrong answer.

**Found by.** An independent test of clients, behind a pooler. This is the remainder of [that find](the-present-kept-a-plan-of-a-cutoff.md).

**How it shows.** A function is declared `IMMUTABLE` and reads a table. A statement that was planned at a cut-off gives that result after `RESET tidemark.as_of`, or to a pooler's next client.
The other way round, a client that leaves out the confirmation is not refused if its session has confirmed that name before, and can get a plan of the present.

**Cause.** PostgreSQL runs nothing when a setting changes or a transaction ends, and does not say whether a setting is `LOCAL`. On the source, too, such a plan keeps an old result.

**What was tried.** `tidemark.consistent_lsn()` now discards the plans in both directions. These were only thought through:

| Way | Why not |
|---|---|
| Such functions are `STABLE` on the replica | A report would run the function's query for each row, on a head with a round trip, also at the present. A reader's own functions would remain |
| A table's guard discards the plans | The running statement has its plan already, and may read no table itself. A parallel query cannot discard |
| It does so whenever it runs under such a function | A function that is called for each row would be planned for each |

**How to avoid it.** Declare the function `STABLE`. Or call `tidemark.consistent_lsn()` after each `SET` and `RESET`, and behind a pooler in each transaction.

**Test.** `plan_of_a_cutoff_answers_at_the_present` in `it/known-issues/cutoffs.py`, expected to fail.
