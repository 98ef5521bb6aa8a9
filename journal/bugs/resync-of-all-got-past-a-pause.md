# `resync --all` got past a pause while Tidemark was stopped

Fixed. Status.

**Found by.** A tester of the operator's tools.

**How it showed.** The command stored its request. Then the data directory was lost, and the replica moved without a `resume`.

**Cause.** It learned of a pause only from a running gate.

**Fix.** If no gate answers, it reads the source's note of the pause, and refuses. If the notes are damaged it goes on, since it is the remedy for that.

**Cost.** To resync a replica that is paused and stopped, start Tidemark and `resume` first.

**Test.** `PauseAndWaitTest.aPauseRefusesAResyncOfAllWhileTidemarkIsStopped`
