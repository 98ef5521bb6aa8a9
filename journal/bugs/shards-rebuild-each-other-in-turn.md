# Shards rebuilt each other in turn, if keys of large rows were updated

Fixed. Stop.

**Found by.** The promise check.

**How it showed.** In the promise check, both copies of one of two shards returned with old disks. Readers were refused for nearly five minutes. Four times
in a row, one shard was rebuilt from the source, and the other then lacked a moved row and was rebuilt by itself. A table that nobody had altered was
closed again and again ("missing from its former channel") and resynced, at both sites. The site caught up after such a closure. No read was wrong.

**Cause.** A shard that is filled from the source owes the others the rows that key updates have moved before its snapshot, so
`RecoveryPolicy.wholeSite` fills all shards from one snapshot. But it waited while any copy of another shard was being built, as the second copy is just
then. Meanwhile the copy that waited held no frames. Once they were trimmed, its lack counted as `FRAMES` and no longer as `HANDOVER`, so it was filled alone,
and now it was the one that owed rows. After ten seconds of that wait, [its channel also closed the table](wait-for-a-moved-row-has-no-end.md).

**Fix.** While a rebuild has given a shard a floor that its site has not published, another shard that still has rows goes to the source only together with all others,
or once by itself if that spares an intact third shard. So no shard is filled alone twice in a row, [unless all others are intact](intact-shards-were-refilled-with-one-that-lacked-frames.md). Floors are stored on the copies, and the rule needs nothing that a gate or an apply node remembers.
The rebuild of all shards no longer waits for another build, and ends one that reads from a copy that it takes. A channel leaves a row from below its
sender's floor to the gate for a minute, counted from when it first sees that (`MovedRowWait`), and only then closes the table.

To fill all shards whenever one is lost would be simpler, but reads the whole source, and most sites never move such a row.

**Cost.** All shards are also filled when no row has moved, if a second one needs the source before the site has caught up with the first. A new gate that has not
learned the head's LSN assumes so, unless the site had caught up `apply.retention` before. At first [the rule was wider](intact-shards-were-refilled-with-one-that-lacked-frames.md).

**Test.** `RecoveryPolicyTest.aShardGoesToTheSourceAloneOnlyIfItsSiteHasPublishedWhatWasFilledLast` and the three after it,
`OneMachineTest.aShardThatLacksAMovedRowIsRebuiltWithTheOtherWhileASpareCopyIsBuilt`, `AwaitedRowTest`, and `RebuildsEnd` in the simulation's `REBUILDS`.
