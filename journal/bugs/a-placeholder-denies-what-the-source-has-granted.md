# Before a rebuild begins, an ordinary role gets 42501 in place of 40001

Open. Status.

**Found by.** An independent test of the cluster under load and faults. It is what [the fix for a sync](a-sync-denies-what-the-source-has-granted.md) has left.

**How it showed.** An emptied single server has placeholders until its rebuild has made the views. A role with the source's `SELECT` got "permission denied" from them, which no client retries.
By reading, so it is outside schema `public` on an emptied head that no gate looks after. It is also so for a moment when a head makes a new table ahead of its commit, as a spare does, or the active one in a large migration.
A table that is dropped and made again as a sync or rebuild begins gives it until the site opens: the early grants come from a later reading, which has another OID for that name.

**Cause.** PostgreSQL checks privileges before the guard runs. Placeholders are made from the catalog, which has no grants.

**What was tried.** Nothing was built. A grant to everyone would have to be told from an operator's when the placeholder becomes the view, and would not open the schema.

**How to avoid it.** Begin with `SELECT tidemark.consistent_lsn()` in a statement of its own.

**Test.** `ordinary_role_cannot_retry_before_a_rebuild` in [it/known-issues](../../it/known-issues), expected to fail.
