# Shards that all lacked frames were filled one by one, and then again

Fixed. Stall.

**Found by.** The simulation, at seed `REBUILDS:11899`.

**How it showed.** The gate changed amid a rebuild of three shards, which had let go of their frames and had emptied none yet. The new gate filled two of them, each from a snapshot of its own, and the first for the second time in a row.
Such shards can owe each other moved rows, so [all have to be filled once more](shards-rebuild-each-other-in-turn.md), and readers are refused for that much longer. No read was wrong.

**Cause.** A copy that stood still had the gate read where the queues of its own shard begin. The other shards passed for intact until they had looked too, a moment later, and an intact shard is spared.

**Fix.** A look that finds a shard's frames trimmed goes on to the other shards' queues, and the rebuild is planned from all of them.

**Cost.** One read from ZooKeeper for each channel of the other shards, at each such look.

**Test.** `CopyBuilderTest.shardsThatAllLackFramesAreFilledTogetherThoughOnlyOneHasLooked`, `SimulationTest.theSeedThatLeavesANewGateWithShardsThatAllLackFramesKeepsEveryPromise`
