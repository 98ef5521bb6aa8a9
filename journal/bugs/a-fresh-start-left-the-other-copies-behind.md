# A node and a first copy that returned empty left the other copies and the heads behind

Fixed. Stop.

**Found by.** A tester of the fix for [replica-and-node-that-returned-empty-waited-for-an-operator](replica-and-node-that-returned-empty-waited-for-an-operator.md).

**How it showed.** Tidemark started as a new replicator. An intact second site never moved again, and behind a head nothing could be read: all "belongs to another Tidemark".

**Cause.** The replicator's id was sought only on the first copy, and on other shards in their initial sync.

**Fix.** `SurvivingCopies` asks the other copies. If one is whole, and the source has its slot, made for this first copy, Tidemark keeps its id and plan and copies all tables again.
It first checks that the source was not restored. [A head alone is not enough](head-that-alone-survives-is-left-behind.md). After `destroy` the source has no such slot, and the start is a new one, as before.

**Cost.** That start now waits while the old slot is in use, or while a copy that may belong to it does not answer. With a pause in force, or if the slot has lost its WAL, it waits for `resync --all`.

**Test.** `FreshStartTest.aSecondSiteOutlastsTheNodeAndTheFirstCopy` and `aHeadOutlastsTheNodeAndTheFirstCopy`.
