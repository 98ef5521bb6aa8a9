# A late fence from the earlier queues kept a site closed

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A gate of the earlier queues fenced a copy, or activated a head, just after new queues had reset the epochs. Half the time the new epochs never
exceeded that one. `promote` could likewise prefer a spare head that had missed the reset.

**Cause.** Since [a fix](replaced-head-answered-again-with-new-queues.md), an epoch begins with bits of the queues' random id, and no statement tested that id. The simulation's ids only rose.

**Fix.** Fencing, activating and standing by lock the row with the queues' id, and test it. `promote` compares only epochs of the same queues. The simulation's ids rise and fall.

**Cost.** None.

**Test.** `NewQueuesTest.aGateOfEarlierQueuesNeitherFencesACopyNorActivatesAHead`, `HeadEpochTest`.
