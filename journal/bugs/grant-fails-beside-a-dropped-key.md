# A `GRANT` fails beside a transaction that drops the table's key

Open. Harm to the source.

**How it showed.** Before PostgreSQL 18, it fails with "tuple concurrently updated".

**Cause.** Tidemark sets a replica identity in the user's transaction.

**What was tried.** Nothing yet. The plan: only unpublish the table there, and let capture set the identity.

**How to avoid it.** Repeat the `GRANT`.

**Test.** `grant_fails_beside_a_dropped_key` in [it/known-issues](../../it/known-issues), expected to fail.
