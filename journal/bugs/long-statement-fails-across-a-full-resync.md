# A long `CREATE TABLE AS` fails if it spans `resync --all` or `destroy`

Open. Harm to the source.

**How it showed.** It fails at its end with XX000, "cache lookup failed for function".

**Cause.** The triggers' functions are dropped while statements that began under them still run.

**What was tried.** Nothing yet. The plan: wait for those transactions before the functions are dropped.

**How to avoid it.** Run those commands when no long DDL is under way.

**Test.** `long_statement_across_a_full_resync` in [it/known-issues](../../it/known-issues), expected to fail.
