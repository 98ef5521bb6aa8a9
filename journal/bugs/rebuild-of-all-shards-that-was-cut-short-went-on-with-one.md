# A rebuild of all shards that was cut short went on with one

Fixed. Stop.

**Found by.** The simulation, at seed `REBUILDS:1404`.

**How it showed.** The gate changed amid a rebuild of all shards, when one had been filled and another was empty. The new gate filled the empty one by itself, from a later
snapshot. That shard could owe the others moved rows again, so [the turns](shards-rebuild-each-other-in-turn.md) could go on. No read was wrong.

**Cause.** Nothing told an emptied copy from one whose disk was lost, and that is filled alone. A rebuild that failed under the same gate left the same state.

**Fix.** The transaction that empties a copy records whether that is for all shards (`with_all_shards`). While such a copy is empty, its shard goes to the source only with all others.
It is still built from a peer if it has one.

**Cost.** A new column on the copies. The next try also reads the shards that were already filled, and waits until each shard has a copy that answers.
Only the emptied copy has the record: if its server stays away, an empty spare of that shard is filled alone, as after a lost disk.

**Test.** `SimulationTest.theSeedThatChangesTheGateAmidARebuildOfAllShardsKeepsEveryPromise`, and `aRebuildOfAllShardsThatWasCutShortIsBegunAgainWithAll` in
`RecoveryPolicyTest` and `OneMachineTest`.
