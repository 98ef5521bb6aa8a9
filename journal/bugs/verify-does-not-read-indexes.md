# `verify` finds no difference though a GIN or GiST index of the replica lacks a row

Open. Wrong answer.

**How it showed.** With such an index damaged by hand, a search finds nothing, and `verify` says "No difference". The same goes for other access
methods than B-tree and hash, for an index with a function or operator class that is not built in, and for a spare head's views. No way is known for
Tidemark to do such damage.

**Cause.** `verify` reads an index only by `=`, and a spare head refuses every reader.

**What was tried.** [Looking up every value](verify-missed-a-damaged-index.md) was built, and covers B-tree and hash. The others have no operator that
finds just a row's own value: `@>` finds all that contain it, so the work grows with the square of the table, and `tsvector` has none at all.
`amcheck` does not check GiST, nor GIN before PostgreSQL 18.

**How to avoid it.** After damage to a copy's disk, `resync` the tables that have such indexes.

**Test.** `verify_misses_a_damaged_gin_index` in [it/known-issues](../../it/known-issues), expected to fail.
