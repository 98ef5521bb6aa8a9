# A promotion listed a table that it had as left out

Open. Status.

**How it showed.** At the end of the timetable `known` of `it/promise-check`, `promote --source-lost` listed a table as left out, since "the
table was not replicated". The promoted database had that table, with all its rows.

**Cause.** The table had been dropped and created again after the definitions were last read. `ConversionPlanner.reportWhatCannotBe` lists each
table of that reading which the replica lacks, and cannot tell one that was dropped since from one that was never replicated.

**What was tried.** Nothing yet.

**How to avoid it.** If the report says that the definitions are out of date, look whether a table that it lists is there before you load it again.

**Test.** `promotion_lists_a_table_that_it_has_as_left_out` in `it/known-issues`.
