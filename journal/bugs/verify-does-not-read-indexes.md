# `verify` finds no difference though an index of the replica lacks a row

Open. Wrong answer.

**How it showed.** With an index on the replica damaged by hand, a look-up finds nothing, and `verify` says "No difference". It does not
read a spare head either. No way is known for Tidemark to do such damage.

**Cause.** `verify` scans tables, and the views of the head that is serving.

**What was tried.** Nothing was built. PostgreSQL's `amcheck` checks indexes, but is an extension that the replica may lack.

**How to avoid it.** Run `pg_amcheck --heapallindexed` on the copies.

**Test.** `verify_misses_a_damaged_index` in `it/known-issues/commands.py`
