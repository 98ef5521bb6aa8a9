# Intact shards were emptied and refilled with one that only lacked frames

Fixed. Stop.

**Found by.** A tester of the fix for [shards that rebuild each other](shards-rebuild-each-other-in-turn.md).

**How it showed.** In 5 of 8,000 seeds of the simulation's `CLUSTER`, `NoNeededFrameTrimmed` failed. One shard had lost its frames, and the gate emptied the
serving copy of the other shard too, though no row was owed. Readers are then refused until the whole source has been read, and not just one shard's part.

**Cause.** [The rule against rebuilds in turn](shards-rebuild-each-other-in-turn.md) took any floor above the published LSN for a fresh rebuild. But the removal of old
row versions raises floors too, and a new gate whose head is down knows no published LSN. The rule also counted the floors of the shard itself, and of a spare copy beside an intact one.

**Fix.** A copy stores the floor that a rebuild gave it (`rebuilt_at`), until the collector gets there, which it does only after the site has published it. Only that floor counts,
and only if some other shard has no intact copy without one. The earlier fix had given the invariant an excuse for this case, which is gone again.

**Cost.** A new column on the copies.

**Test.** `SimulationTest.aSeedThatLostAnIntactShardKeepsEveryPromise`, `RecoveryPolicyTest.anIntactShardStaysUnlessItMayHaveSkippedRows`, and for the column
`OneMachineTest.aCopyRemembersItsRebuildUntilTheSiteHasPublishedIt`.
