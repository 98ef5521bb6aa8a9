# `wait --whole` exited with 0 while a table was closed

Fixed. Wrong answer.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** With `--replica` and an ordinary role, `wait --whole` succeeded, and the next read got 40001.

**Cause.** Any failure to read the status, and a status that was missing or older than the LSN, counted as "no table is closed".
The query also read a table that not even `pg_monitor` may read.

**Fix.** The answer can now be unknown (`Wholeness`). `--whole` accepts only a status that covers the LSN, and is fresh or covers
all that the server shows; otherwise it goes on waiting. A role that may not read the status is told to join `pg_monitor`, whose
views are now enough. A plain `wait` says when it does not know.

**Cost.** `wait --whole --replica` takes up to a second longer, and may wait until a Tidemark that is stopped runs again.

**Test.** `PauseAndWaitTest.wholeIsNeverAssumed`
