# Any role could stop a site with a temporary view

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A role with no grant created a temporary view that named one of Tidemark's functions by its OID. On a single server, a comment
on it with a number too large made every publish fail. On a head, the next schema change failed for as long as the view was there.

**Cause.** Placeholders were found by their dependency on a function, and a `regproc` constant makes one without any privilege.

**Fix.** `tidemark_data.freed_names` and `list-placeholders.sql` also ask `is_replicated_view()`, which looks at the owner. No comment can make the
former fail.

**Cost.** None.

**Test.** `KnownTablesTest.aReadersViewIsNotTakenForAPlaceholder`, and `ReplicaUsersViewsTest.soOneThatLooksLikeAPlaceholderStopsNothing`
