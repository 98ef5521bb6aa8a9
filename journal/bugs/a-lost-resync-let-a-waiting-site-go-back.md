# A resync that was lost with the queues let a waiting site go back

Fixed. Wrong answer.

**Found by.** The simulation, once it restored only some disks (`SOME_DISKS:1141`). It was not tried on real servers.

**How it showed.** A table was closed and resynced, and readers saw later commits. Then the queues were lost, and the head and one of two shards returned with disks from before the table was closed. The slot still had that WAL.
The head opened just before the closure, below what it had shown.

**Cause.** A site that has always waited can have published nothing beyond the last LSN without a closed table, so it need reach no more. The intact shard vouched that the site had waited.
But the LSN came from the other shard, which had met the closure again and not the resync, since new queues lack those of the earlier ones.

**Fix.** When a copy joins new queues, it vouches for the wait only above its own last whole LSN.

**Cost.** Such a site stays closed until the table has been resynced again.

**Test.** `SimulationTest.aSeedThatRestoredOnlySomeDisksKeepsEveryPromise`. The simulation has its own model of joining new queues, so no test fails without the lines in `ClusterBootstrap`.
