# `resync --all` overwrote a site that had been taken out of the file

Fixed. Lost data.

**Found by.** A tester of the operator's tools.

**How it showed.** The source was restored, and a site was taken out of the file to save the commits that the source had lost. `resync --all --config FILE` exited with 0, and had rebuilt that site too.

**Cause.** A command finds a `run` by its data directory, and accepts a file that has lost a site. The resync is done by the `run` that is still going, or by one that the command starts, and both have the old sites.

**Fix.** `resync --all` refuses while the last `run` has a copy or head that the file lacks.

**What it does not cover.** A command that is given no file cannot know. Nor is a cluster's file compared with the one that its running nodes have read: restart them first.

**Cost.** After a server is taken out of the file, or has moved, `run` has to be started once before the resync.

**Test.** `RestoredMainSiteTest.aResyncIsRefusedWhileTheLastRunHasASiteThatTheFileLacks`
