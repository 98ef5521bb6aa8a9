# A promoted site that gets an empty database is not built until the gate restarts

Open. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** After a drill, the promoted second site got an empty database at the same address. The status went on saying "given up: the database has been promoted".

**Cause.** `CopyPublisher` never connects again to a copy that it has found promoted, and `SiteState.promoted` is never cleared.

**What was tried.** Nothing was built. The mark may be lifted only when none of the site's servers is promoted any more, or [a spare head would open beside one](a-spare-head-opened-beside-the-promoted-one.md).

**How to avoid it.** Empty all servers of the site, and then restart the nodes.

**Test.** `an_emptied_site_after_a_drill` in `it/known-issues/sites.py`
