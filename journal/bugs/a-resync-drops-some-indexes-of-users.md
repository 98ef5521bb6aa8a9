# A resync drops a user's index that calls a function of the user's

Open. Status.

**Found by.** Known before this round.

**How it showed.** An index that a user has made on a table's storage is gone after a resync if it uses a function, operator or type that is not built in. So it is
if the table was in quarantine, or is renamed in the same change.

**Cause.** The index is made again from its text, and another role could have taken a name in that text.

**What was tried.** [Making such indexes again](resync-drops-a-users-index.md), which covers all others. These would need the checks that
the source's indexes get (`TrustedNames`), which the statement that makes the storage cannot call. A mistake there would run another role's code with Tidemark's rights.

**How to avoid it.** Create the index on the source, or again after the resync.

**Test.** `resync_drops_an_index_with_a_users_function` in [it/known-issues](../../it/known-issues), expected to fail.
