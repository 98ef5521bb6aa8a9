# A clone can still pass for the original

Open. Stop.

**Found by.** A tester of the operator's tools.

**How it shows.** A second Tidemark on a restored replica takes the original's slot, or drops it with `resync --all`, if the first Tidemark is not reading it just then, if both call their replica by the same address (`localhost`), or if the data directory was cloned too. The original then needs `resync --all`. While Tidemark is stopped, `promote --replica` on a restored head promotes the original's shards, which it lists before it asks.

**Cause.** A clone has all that identifies the original.

**What was tried.** The [two](a-restored-replica-took-the-slot-of-the-original.md) [fixes](a-drill-on-a-restored-head-promoted-the-original-shards.md) go by the original's live sessions and its address. Without those, a clone looks like a replica or a head that was lost and restored, which has to work. A clone of the data directory ends the slot's reader as any new capture must.

**How to avoid it.** Keep test machines from reaching the source and the original's shards.

**Cost.** None.

**Test.** `a_clone_can_still_pass_for_the_original` in `it/known-issues`.
