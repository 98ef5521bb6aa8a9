# After any function was replaced, a pooled session got 40001 for good

Fixed. Stop.

**Found by.** An independent test of [the fix for old functions on new rows](a-statement-ran-an-old-function-on-new-rows.md), which caused it.

**How it showed.** A kept plan read a table only through an inlined set-returning function. The source replaced another function, and every new transaction was refused.

**Cause.** The planner evaluated `routines_version()` as an `IMMUTABLE` call. That records no dependency, and the statement's own text did not lead to it. So the plan was never reset.

**Fix.** It is inlined, which PostgreSQL does record. By reading, a plan can still miss a change that comes while it is made. A transaction that meets such a plan 5 s later discards the session's plans as it is refused; a parallel query cannot, and gets 25000. That was not forced.

**Test.** `TodaysDefinitionsTest.atACutoff`
