# A backup that was taken during `resync --all` repeated it, and overwrote the second site

Fixed. Lost data.

**Found by.** A tester of the operator's tools.

**How it showed.** The first replica was restored from a backup that was taken during a resync, and the source from one that lacked 20 commits. Without any command, Tidemark copied all tables and rebuilt the second site, which alone had those commits.

**Cause.** The request is a row on the first copy, and came back with it. It also said that an operator had asked, which permits overwriting anything.

**Fix.**
- A request from before the copy's server was started, or its tables restored, is dropped if ZooKeeper or another copy has a later set-up than the one that it replaces.
- The operator's permission is used up when the resync begins. So if nothing tells that a restored request is old, the first copies are filled again, but a copy that was fed after the original resync is kept.

**What it does not cover.** A backup from between the command and the start of the resync still has the permission. That matters if the data directory is lost or restored too, and every other copy is away.
A restore of the source after the command was [a bug of its own](a-restore-during-a-resync-overwrote-the-second-site.md).

**Cost.** If the first copy is from before the last resync, and its server restarts between a new command and the start of that resync, the request is dropped with a warning. Repeat it. A column in the copies' format.

**Test.** `RestoredMainSiteTest.aResyncThatComesBackWithABackupIsNotRepeated`
