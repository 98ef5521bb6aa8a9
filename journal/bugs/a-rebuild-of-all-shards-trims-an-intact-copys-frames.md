# A rebuild of all shards lets go of an intact copy's frames before it can empty that copy

Open. Stall.

**Found by.** The simulation, at seed `REBUILDS:9103`, which fails `NoNeededFrameTrimmed`. The bug is older than [the fix](an-empty-copy-counted-as-just-filled.md) that led this seed to it.

**How it showed.** Two of three shards were lost and filled from the source, and the first was lost again before the site had published that. So [all were to be filled together](intact-third-shard-was-refilled-with-two-others.md).
The queues were trimmed past the copy of the intact shard while it still had its rows, and the rebuild had no snapshot yet. If the rebuild fails then, that copy cannot go on: it has to be rebuilt too,
even if the others no longer need that. In `REBUILDS:6869` a rebuild fails so. Readers can be refused for one more rebuild. No read was wrong, and nothing is lost.

**Cause.** A rebuild from the source moves the start of all its copies to the queues' ends while it waits for capture, so that capture can reach the snapshot [in spite of the cap](../rebuilding-from-the-source.md).

**What was tried.** Nothing was built. If an intact copy's frames were kept and counted, capture could stop at the cap short of the snapshot, and the rebuild would never begin.
If they were kept and not counted, the whole backlog could fill the queues' disks. They would have to be kept until the cap is reached, and no longer.

**How to avoid it.** Give each shard a second copy, so that a lost one is built from its peer. The gate repeats a failed rebuild by itself.

**Test.** `rebuild_of_all_shards_trims_an_intact_copys_frames` in [it/known-issues](../../it/known-issues), expected to fail.
