# `resync --all`, or a rebuild, left nothing to promote if the source was lost meanwhile

Fixed. Lost data.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** The source was stopped during `resync --all`. The replica had no rows left, and `promote` refused.

**Cause.** A copy was emptied before it was filled again.

**Fix.** In the transaction that begins a sync, `FormerState` copies the rows of Tidemark's own tables that a promotion reads, and records the storage, its
types and the retired schemas by OID. The sync moves them out of its way, and no sweep drops them until the new state is published. A table that the sync leaves
closed keeps its [last whole rows](a-resync-discarded-published-rows.md) beyond that.
If some shard has no state, `promote --source-lost` says at which LSN the former one is, and asks. Behind the fence `FormerStateRestorer` moves everything back,
and the promotion goes on as usual, also taking back what was applied above the final LSN. Restoring before the fence was rejected: staged changes are not kept,
so such a copy must never be fed again.
During a rebuild the queues or a peer may still bring a newer state, so there the operator has to name the replica with `--replica`.

**Cost.** A copy that is filled anew needs room for its rows twice. The layout has three new tables, `tidemark_data.former`, `former_row` and `former_object`.

**Test.** `FormerStateTest`
