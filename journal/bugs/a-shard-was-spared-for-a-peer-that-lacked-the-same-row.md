# A shard was filled alone again, to spare one whose copies lacked a row

Fixed. Stall.

**Found by.** The simulation, at seed `REBUILDS:6869`.

**How it showed.** A rebuild of two shards failed, and [left one without its frames](a-rebuild-of-all-shards-trims-an-intact-copys-frames.md). That one was filled alone for the second time, though both copies of the other
waited for a row that its first fill had skipped. A moment later a rebuild of both began beside it. No read was wrong.

**Cause.** Only one of the two copies had reported its wait, and the other passed for its peer. A copy's own plan asked that such a peer be further; the search for other lost shards did not.

**Fix.** Both ask it.

**Cost.** None. A shard of which no copy has yet reported a wait still counts as intact, so in those seconds another can be filled alone once more before all are.

**Test.** `RecoveryPolicyTest.aShardThatLacksARowIsNotSparedForAPeerThatIsNoFurther`, `SimulationTest.theSeedInWhichOnlyOneCopyHasReportedItsWaitKeepsEveryPromise`
