# The status forgets the holder of a lock for a moment

Open. Status.

**How it showed.** In the timetable `known` of `it/promise-check`, 21 s into a lock, one answer of 78 said "the replica is slow to apply the channel's batch", and named no holder.

**Cause.** Not proved. `ApplyConnection.explainDelay` says that whenever one look finds no blocker, as it may between two tries.

**What was tried.** Nothing yet. The plan: keep the last holder until two looks have found none.

**How to avoid it.** Ask again.

**Test.** `status_forgets_the_holder_of_a_lock_for_a_moment` in [it/known-issues](../../it/known-issues), expected to fail. It seldom meets its race.
