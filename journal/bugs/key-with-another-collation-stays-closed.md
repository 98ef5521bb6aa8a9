# A table whose key's index has another collation than its column stays closed

Open. Stop.

**How it showed.** The source's key tells `a` from `A`, and the column does not. The table closes, and every resync fails.

**Cause.** The replica's unique index takes the column's collation and the default operator class.

**What was tried.** Nothing yet. The plan: count such an index as no key.

**How to avoid it.** Give the table `REPLICA IDENTITY FULL`.

**Test.** `key_whose_index_has_another_collation` in [it/known-issues](../../it/known-issues), expected to fail.
