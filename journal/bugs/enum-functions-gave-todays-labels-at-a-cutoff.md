# `enum_range()` gave today's labels at a cut-off

Fixed. Wrong answer.

**How it showed.** The source added a label. At an earlier cut-off, `SELECT enum_last(NULL::kind)` gave it.

**Cause.** The query reads no table, and so passes no guard.

**Fix.** [An earlier attempt](a-new-label-shows-at-a-cutoff-without-a-guard.md) had replaced the built-in function, and found that PostgreSQL calls it by its OID all the same. But the planner reads `pg_proc`, and inlines a function that is SQL there.
It does not inline one within itself. So `enum_first`, `enum_last` and `enum_range` each become a call of themselves on a checked argument (`enum-functions.sql`). Only a query that asks for the labels of a changed enum gets 55000.

It is installed from the start. In a trial that replaced the function later, a statement that had been prepared before still gave the new label: no plan depends on a built-in function.

**What was rejected.** Refusing the call that confirms a cut-off, and ending the sessions that had confirmed it. One new label would close every earlier cut-off to all reports, and end every pin.
The manual and `RandomMigrationsTest` promise that unchanged tables stay readable. This was not built.

**Cost.** Four rows of `pg_proc` differ on a replica, until a promotion restores them. Whoever drops the schema `tidemark` by hand and keeps the database breaks those functions there. It takes a superuser, so `plain-role` has no such guard.

**Test.** `TodaysDefinitionsTest.checkNewLabelAndCheck`. For the promotion, `KeptCutoffsTest.whatWasKeptForOneLeavesNoTraceInAPromotion`.
