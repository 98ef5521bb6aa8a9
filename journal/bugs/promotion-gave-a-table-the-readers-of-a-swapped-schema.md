# A promotion gave a table the readers of another, if their schemas had been swapped

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An ordinary role owned the schemas `a` and `b` on both sides, and could read `a.t` on the replica. It swapped their names there.
After the promotion it could read `b.t`.

**Cause.** A promoted table is granted to the readers of the view that had its name, provided only that the view was Tidemark's.

**Fix.** `move_view_aside` also requires the view's schema to have the name under which it got its first view.

**Cost.** Such tables are left out, and the report says why. Give the schemas their names again, and promote again.

**Test.** `NamesakesTest.swappedSchemasGiveNoTableAnothersReaders`
