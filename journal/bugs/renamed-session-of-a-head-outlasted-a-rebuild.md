# A reader who had renamed its sessions on the shards could be denied a table during a rebuild

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading. A reader had set `postgres_fdw.application_name`. Its idle session stayed on a copy that was being rebuilt, where it
would get 42P01 for a view that was not yet made again.

**Cause.** The rebuild, and the fence of a new head, found the heads' sessions by their name alone.

**Fix.** They also end the sessions of Tidemark's own role whose last statement is one that `postgres_fdw` sends. A rebuild [also ends](column-was-denied-before-its-drop-was-published.md) those that are
being set up, or whose statements the copy does not track.

**Cost.** An operator's session under Tidemark's role on that copy is ended too, if its last statement looks like one, as `EXPLAIN SELECT` does.

**Test.** `ShardThatLacksAViewTest.aRebuildEndsTheSessionOfAReaderWhoHasGivenItAnotherName`
