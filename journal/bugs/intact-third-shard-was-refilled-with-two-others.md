# An intact third shard was refilled when two others needed the source in a row

Fixed. Stop.

**Found by.** A tester of the fix for [intact shards that were refilled](intact-shards-were-refilled-with-one-that-lacked-frames.md).

**How it showed.** In 1 of 400 seeds of the simulation's `REBUILDS`, `NoNeededFrameTrimmed` failed. One of three shards had just been filled from the source, and a second
lacked frames. The gate emptied a copy of the third too, though it was intact and no copy had waited for a row.

**Cause.** [The rule against rebuilds in turn](shards-rebuild-each-other-in-turn.md) filled all shards as soon as a second one lacked frames.

**Fix.** While some shard is intact, one that only lacks frames is filled by itself. All are filled once a shard needs the source for the second time, or lacks a row.

**Cost.** If the frames were lost in a wait for a moved row, a site with three or more shards can take a further rebuild for each before all are filled together.

**Test.** `RecoveryPolicyTest.anIntactThirdShardStaysUntilAnotherIsFilledForTheSecondTime`, and `REBUILDS:269` in `SimulationTest.aSeedThatLostAnIntactShardKeepsEveryPromise`.
