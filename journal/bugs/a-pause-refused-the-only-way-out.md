# Under a pause, nothing recovered from a lost slot and lost queues

Fixed. Stop.

**Found by.** A tester of the fix for [a resync under a pause](resync-of-all-got-past-a-pause.md).

**How it showed.** `resync --all` asked for `resume`, which needs a gate, and `run` would not start without `resync --all`.

**Cause.** The command refused whenever the source had a note of a pause, which outlives the slot.

**Fix.** While Tidemark is stopped, it refuses unless the slot is lost, or [a copy is known to be behind it](a-silent-copy-let-a-resync-past-a-pause.md).

**Cost.** Otherwise the operator's `resync --all` ends the pause.

**Test.** `PauseAndWaitTest.aPauseDoesNotRefuseTheResyncThatALostSlotNeeds`
