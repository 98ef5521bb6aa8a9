# A resync drops a user's index on the storage

Open. Status.

**How it showed.** The index is gone once the table has new storage.

**Cause.** New storage gets only the source's indexes.

**What was tried.** Nothing yet. The plan: make the user's indexes again, or name them in the status.

**How to avoid it.** Create the index on the source.

**Test.** `resync_drops_a_users_index` in [it/known-issues](../../it/known-issues), expected to fail.
