# `run` exits if it starts on a full disk

Open. Stop.

**Found by.** The last promise check (promise 23).

**How it shows.** `run` is restarted while the disk of its data directory is full. It exits with 1 and a stack trace. Nothing is lost.

**Cause.** Each start writes its settings to the data directory (`DataDir.saveRun`), before any role that would try again has begun.

**What was tried.** Nothing; it was found when the code was no longer being changed.

**How to avoid it.** Make room and start it again, or let a service manager restart it.

**Test.** `run_starts_on_a_full_disk` in [it/known-issues](../../it/known-issues), expected to fail.
