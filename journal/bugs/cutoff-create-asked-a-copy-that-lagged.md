# `cutoff create` missed a resync if the first copy lagged

Fixed. Lost data.

**Found by.** An independent test of the operator's tools.

**How it showed.** The first copy of a shard waited for a lock, and a table awaited its resync. The command exited with 0. The table gave 55000 at that cut-off, and the export failed.

**Cause.** [The command's look at the closed tables](cutoff-create-named-a-commit-inside-a-resync.md) went by the first copy that answered. That had not reached the cut-off, and "nothing known" passed for "nothing closed".

**Fix.** The command, and `cutoff list`, ask one copy after another until one has the catalog of that commit. If none has, `cutoff create` exits with 1.

**Cost.** None.

**Test.** `CutoffsTest.theTablesThatACutoffLacksAreKnownThoughTheFirstCopyLags`
