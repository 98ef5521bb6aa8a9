# Capture stopped within a minute when the source admitted no new session

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** While the source refused new connections, as at `max_connections` or after a change of password, the replica stood still, although the walsender was alive.

**Cause.** `CatalogWatch`, which every commit waits for, closed its session each minute and opened another.

**Fix.** It keeps its session. A "smart" shutdown still ends: the source's watch notices it, and ends the attempt with all its sessions.

**Cost.** None.

**Test.** `UnfitSourceTest.captureGoesOnWhileTheSourceAdmitsNoNewSession`
