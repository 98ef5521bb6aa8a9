# `promote --source-lost` gave up on nodes that were still starting

Fixed. Stop.

**Found by.** `SourceLostTest`, on an overloaded machine.

**How it showed.** With all nodes stopped, the command ran them itself, and failed with "cannot learn where the queues end: too few queue nodes answer". Its hint offers to give the queues up. Nothing was changed.

**Cause.** It allowed 40 s for all of the start. ZooKeeper and the gate had taken 35 of them, so capture and the bookies had five.

**Fix.** The 40 s begin again when a gate first answers, and whenever it waits for something new, up to ten times (`ReplicationDrain.StartWatch`).

**Cost.** A promotion whose queues are out of reach fails somewhat later. One step that takes over 40 s still makes it fail, and it has to be run again.

**Test.** `ReplicationDrainTest.nodesThatStartSlowlyAreWaitedForUntilTheyGetNoFurther`.
