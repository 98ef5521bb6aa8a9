# A copy that was down let `resync --all` get past a pause

Fixed. Status.

**Found by.** A tester of the fix for [a pause that refused its only way out](a-pause-refused-the-only-way-out.md).

**How it showed.** Tidemark was paused and stopped, and a spare copy was down. The command stored its request, and after a lost data directory the replica moved without a `resume`.

**Cause.** A copy that did not answer counted as one that is behind the slot.

**Fix.** Only one that says so counts.

**Cost.** If that copy is behind the slot, it has to be back before the command is accepted.

**Test.** `PauseAndWaitTest.aPauseRefusesAResyncOfAllThoughASiteIsDownToo`
