# A promotion waited for ever for a session of Tidemark's that did not end

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** One of Tidemark's sessions on the site could not be terminated, as a head's is while it connects to a frozen copy. `promote` stood at "ending Tidemark's sessions", with no reason and no end.

**Cause.** That wait had no limit.

**Fix.** After 20 s the command fails, names the processes, and says what to do. Run again, it resumes.

**Cost.** None.

**Test.** `StoppedSourceTest.aSessionOfTidemarksThatDoesNotEndIsNamedAndNotWaitedForEver`
