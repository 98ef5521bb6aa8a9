# A session that Tidemark may not end holds up the drop or rename of its table, and all tables

Open. Stop.

**Found by.** Known at format 6.

**How it showed.** It takes a replica role that is no superuser, and a superuser's session or a vacuum against wraparound. A change to the table's
type waits too. So does any change on a shard, at a site that waits for closed tables, or behind a lock that was taken amid the source's transaction.

**Cause.** A view's name cannot be changed or freed without the lock that the session holds.

**What was tried.** [For other changes](superusers-session-holds-up-a-schema-change.md) the table is now closed and left as it is. That would leave
these names wrong, or another table without its name.

**How to avoid it.** End the session whose pid the status gives.

**Test.** `superusers_session_holds_up_a_drop` in [it/known-issues](../../it/known-issues), expected to fail.
