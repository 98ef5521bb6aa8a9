# A source before 15.13, 16.9 or 17.5 left out a newly published table's changes

Fixed. Lost data.

**Found by.** The review of the code at format 6.

**How it showed.** On 17.4, a table that was published beside an open writer got none of its later changes. It stayed open, and the status was fine.

**Cause.** In those releases a walsender can keep a stale "not published" for the table. Tidemark accepted them.

**Fix.** `check-reading.sql` refuses them. `check` and a first start run it, and so does capture before each stream, since a failover can lead to
an older release. The physical decoder's own test of the release is gone.

**Cost.** Such a source has to be updated first.

**Test.** `UnfitSourceTest.aReleaseWhoseWalsenderCanMissANewlyPublishedTable`, through a proxy that changes the release's number. A real 17.4 was seen to be refused.
