# If a chosen copy died in a promotion, no command promoted its peer

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** A shard had two copies. `promote --source-lost` had stored its decision, and the chosen copy died for good before it took writes. Every further `promote` said that it "needs a server that is not there now", though the peer had every row.

**Cause.** The decision is stored on all servers, and names the chosen ones. The command cannot know whether one that is away has taken writes.

**Fix.** `promote --source-lost --others-stopped` is the operator's word that it is gone (`LostChoice`). As long as no server that is left has been rewound, the command decides again. With one shard that always holds.
Later the final LSN stands, and a peer takes the lost copy's place, as the primary or as a shard whose rows are still to be gathered. Whatever the lost copy took as writes is gone.

**Limits.** After a rewind the command refuses a peer that has not reached the final LSN, as it refuses any copy below what readers may have seen. It also refuses one with a closed table, whose other parts have been changed by then,
and the loss of several shards' copies at once in the middle of the gathering.

**Test.** `ReplicaRemainsTest.thePeerOfALostChosenCopyIsPromotedOnlyOnTheOperatorsWord`, `ShardedPromotionTest.peersTakeThePlacesOfChosenCopiesThatAreLostLate`
