# A composite key makes the user's own publication refuse updates

Open. Harm to the source.

**How it showed.** A table whose key has a composite type gets `REPLICA IDENTITY FULL`. If a publication of the user's has a column list for
it, every `UPDATE` fails with 42P10.

**Cause.** Such a key counts as none.

**What was tried.** Nothing yet. The plan: count it as a key.

**How to avoid it.** Exclude the table, or drop the column list.

**Test.** `composite_key_in_a_publication_with_a_column_list` in [it/known-issues](../../it/known-issues), expected to fail.
