# Shards rebuild each other in turn, if keys of large rows are updated

Open. Stop.

**How it showed.** In the promise check, both copies of one of two shards returned with old disks. Readers were refused for nearly five minutes. Four times
in a row, one shard was rebuilt from the source, and the other then lacked a moved row and was rebuilt by itself. A table that nobody had altered was
closed again and again ("missing from its former channel") and resynced, at both sites. The site caught up after such a closure. No read was wrong.

**Cause.** By the log and the code. A shard that is filled from the source owes the others the rows that key updates have moved before its snapshot, so
`RecoveryPolicy.wholeSite` fills all shards from one snapshot. But it waits while any copy of another shard is being built, as the second copy is just
then. Meanwhile the copy that waits holds no frames. Once they are trimmed, its lack counts as `FRAMES` and no longer as `HANDOVER`, so it is filled alone,
and now it is the one that owes rows. After ten seconds of that wait, [its channel also closes the table](wait-for-a-moved-row-has-no-end.md).

**What was tried.** Nothing yet. A copy that has missed a moved row could keep that lack, and the rebuild of the whole site could end the build of a second copy.

**How to avoid it.** It takes the loss of every copy of a shard, and updates of keys that move rows with large values between shards. Hold such updates back until the site has caught up.

**Test.** `shard_that_lacks_a_moved_row_is_not_rebuilt_with_the_other` in [it/known-issues](../../it/known-issues), expected to fail. It shows that wait and the closed table, not the turns that follow.
