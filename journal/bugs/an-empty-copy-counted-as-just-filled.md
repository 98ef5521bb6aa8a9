# An empty copy counted as just filled, and cost an intact shard a copy

Fixed. Stall.

**Found by.** The simulation, at seed `REBUILDS:13152`.

**How it showed.** One shard was being filled from the source. Of another, one copy returned empty soon after its rebuild, and one with an old disk. The gate took a copy of the intact third shard into their rebuild too. No read was wrong.

**Cause.** A shard that lacks frames just after it was filled [goes to the source with all others](shards-rebuild-each-other-in-turn.md), unless those are all intact. The gate still remembered the floor of the disk that was lost, which a new gate would not have known.

**Fix.** It forgets that floor when it finds the copy empty.

**Cost.** None.

**Test.** `SiteStateTest.aCopyThatIsFoundEmptyHasNoFloorFromItsLastRebuild`, `SimulationTest.aSeedThatLostAnIntactShardKeepsEveryPromise`
