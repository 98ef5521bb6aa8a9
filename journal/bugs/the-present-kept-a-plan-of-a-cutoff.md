# A confirmed present kept a plan of a cut-off

Fixed. Wrong answer.

**Found by.** An independent test of clients, behind a pooler.

**How it showed.** One client read a cut-off by `SET LOCAL`. The next called `tidemark.consistent_lsn()`, and got today's balances at the cut-off's rate, which an `IMMUTABLE` function reads from a table.

**Cause.** Plans were discarded on the way to a cut-off, and not on the way back.

**Fix.** The call also discards them at the present, once, if they were last discarded for a cut-off or pin. That is noted in a plan, since a rollback would undo a setting and leave the plans. [Without the call it remains](a-plan-outlasts-an-unconfirmed-change-of-state.md).

**Cost.** The session plans anew once after each visit.

**Test.** `TodaysDefinitionsTest.atACutoff`
