# `run` exits if it starts on a full disk

Fixed. Stop.

**Found by.** The last promise check (promise 23).

**How it shows.** `run` is restarted while the disk of its data directory is full. It exits with 1 and a stack trace. Nothing is lost.

**Cause.** Each start writes its settings to the data directory (`DataDir.saveRun`), before any role that would try again has begun.

**Fix.** `run` first waits until it can write a megabyte there (`DataDir.awaitRoom`).

**Test.** `SurroundingsTest.runWaitsForItsDisk…`, with a file that cannot be written in place of a full disk.
