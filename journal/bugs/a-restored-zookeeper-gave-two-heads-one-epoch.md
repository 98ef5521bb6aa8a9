# A restored ZooKeeper gave two heads one epoch

Fixed. Wrong answer.

**Found by.** The simulation, once it restored only some disks (`SOME_DISKS:672`). It was not tried on real servers.

**How it showed.** The second head had taken over. All nodes then returned to a backup from before that, while the heads and copies ran on. The first head opened, and both answered.

**Cause.** The counter of epochs went back with ZooKeeper, so the first head got the very epoch of the second. Neither a fence nor the order to stand by stops a head whose epoch is not lower.

**Fix.** A gate remembers the epoch that it first finds on each copy. If that is as high as one that it has given out itself, or higher than one that it has resumed, it ends the session with the head, and the next takes a higher one.
The time of day as a lower bound would have been one line, but a burst of epochs outruns it.

**Cost.** After such a restore the site opens later, by one session for each epoch that was lost.

**Test.** `HeadPublisherTest.itGivesUpAnEpochThatACopyHadBeforeZooKeeperWasRestored`, `SimulationTest.aSeedThatRestoredOnlySomeDisksKeepsEveryPromise`
