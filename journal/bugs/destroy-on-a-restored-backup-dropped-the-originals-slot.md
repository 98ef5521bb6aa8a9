# `destroy` with a restored backup of the replica dropped the original's slot

Fixed. Stop.

**Found by.** An independent test of the operator's tools.

**How it showed.** A restore drill was cleaned up with its own file, while the original Tidemark was stopped. `check` refused that file. `destroy` exited with 0, and removed the original's slot and triggers, and with `[existing]` its queues. The original needed `resync --all`.

**Cause.** The backup names the original's replicator, and `destroy` was the one command that did not ask where that database was last fed.

**Fix.** It runs the same check as `check` and `resync --all`.

**Cost.** After a replica has moved, and before Tidemark has fed it there, `destroy` needs `moved-replica` accepted, or `--source`.

**Test.** `RestoredBackupsTest.norDoesItTakeAnIdleSlotUnlessItIsToldTo`
