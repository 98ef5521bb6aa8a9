# A promotion took Tidemark's own login for a writer

Fixed. Stop.

**How it showed.** `StoppedSourceTest.aLoginTriggerThatWritesDoesNotLockTidemarkOut` failed once: "the source is still being written to". Nothing was promoted.

**Cause.** Not proven, but the times fit. Capture logged in every 11 s to look for the slots of earlier attempts at the sync. A login trigger that writes a row then does
so while the promotion watches the stopped source.

**Fix.** The first attempt has no earlier ones, and does not look. After a repeated sync it still does, and capture's watch logs in once a minute. Such a promotion is
refused with nothing changed, and can be run again.

**Cost.** None.

**Test.** `PostgresSourceTest.onlyALaterAttemptLogsInToRemoveEarlierOnes`.
