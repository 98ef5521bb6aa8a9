# Before a rebuild begins, an ordinary role gets 42501 in place of 40001

Fixed. Status.

**Found by.** An independent test of the cluster under load and faults. It is what [the fix for a sync](a-sync-denies-what-the-source-has-granted.md) had left.

**How it showed.** An emptied single server has placeholders until its rebuild has made the views. A role with the source's `SELECT` got "permission denied" from them, which no client retries.
So it was outside schema `public` on an emptied head that no gate looked after, and for a moment when a head made a new table ahead of its commit.
A table that was dropped and made again as a sync or rebuild began gave it throughout.
A second such test got it for a schema that had been made for its types, and in a rebuild for a table with a type of its own.

**Cause.** PostgreSQL checks privileges before the guard runs. Placeholders are made from the catalog, which has no grants. A head asked for the early grants only once. A sync's come from a later reading, which had another OID for that name.
A schema got its grants only with its first view. A view that could not replace its placeholder in place got that one's privileges, and so lost the early ones.

**Fix.** An emptied server's placeholders are open to all, and so are the schemas that are made for them (`open-placeholders.sql`). The grant is on the columns, so an operator's on the table stays.
It is recorded, and ends under the lock that makes the view. A schema's ends when the source's grants are known.
A head takes the grants of new tables from the reports of their commits. A sync falls back on the grants of the table that has the name later.
A type's schema gets its grants with the type, and a view that is made anew gets them again.

**Cost.** A head asks a copy once more for a commit that creates tables. What an operator grants to `PUBLIC` on those columns or schemas before the rebuild has begun is revoked too.

**Test.** `OpeningTest.theSourcesReadersCanRetryOnAnEmptiedServerAndNoOneKeepsMore` and `aSpareHeadRefusesWith40001AndTakesOverWithTheSourcesMemberships`; `KnownTablesTest.anEmptiedHeadKnowsItsTablesWhileAllAreCopiedAgain`.
