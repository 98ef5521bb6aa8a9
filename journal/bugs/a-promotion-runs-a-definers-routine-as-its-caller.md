# During a promotion, a `SECURITY DEFINER` routine ran as its caller

Fixed. Stop.

**Found by.** An independent test of the fixes to switchover.

**How it showed.** Such a routine briefly gave 42501 for a table that only its owner may read. By the code, one whose caller may read the table under row security would answer from the caller's rows; that has not been run.

**Cause.** A routine is made without `SECURITY DEFINER`, and gets that only after its owner and its revocations, so that nobody gains rights by it. It can be called in between.

**Fix.** The transaction that makes the routine swaps its body in `pg_proc` for one that raises 40001, and a step after the grants swaps it back (`DefinerRoutines`). No text is edited, and what uses the routine binds to its OID as before.

**What was rejected.** `SECURITY DEFINER` from the start would lend the owner's rights before the schemas have their revocations. A second `CREATE OR REPLACE` needs privileges that are revoked by then. No `SET` clause raises 40001.

**Limits.** A routine that an index, constraint, partition key or generated column may call keeps its body, since the conversion needs that. So do all if one of those runs a query in a string, under `plain-role`, and while the grants wait for `--accept-old-grants`.

**Cost.** Two more steps before writes open, if the source has such a routine.

**Test.** `ReadersMeanwhileTest`. Without the fix, `current_user` in such a routine was the caller, too.
