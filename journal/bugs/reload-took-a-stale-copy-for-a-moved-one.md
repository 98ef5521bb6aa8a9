# `reload` took a stale copy for one that had moved

Fixed. Stop.

**Found by.** [Changing sites with mistakes](../changing-sites.md#tried-with-mistakes).

**How it showed.** A reload with an old file put a copy that had been removed in the place of its shard's only current one. The manual says that this is refused. No read was wrong or went back, and the site recovered by itself.

**Cause.** Any added database of the same replicator counted as the old copy under a new address.

**Fix.** It counts only if it has published all that the leaving copy has.

**Cost.** A clone that is behind cannot replace a copy that still answers in one step. Add it first.

**Test.** `ReloadTest.aStaleCopyAndShardsThatDoNotFitAreRefused`
