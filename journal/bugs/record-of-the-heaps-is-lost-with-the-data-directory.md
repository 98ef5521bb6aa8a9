# Another heap and new queues, both inside a commit with a wide row, stop the replica

Open. Stop.

**How it showed.** One channel had applied a commit with a row of 6 MB, and the other had not. The data directory was removed, and the node started
with a heap that is too small for that row. The replica stood still, and the status did not say why.

**Cause.** The [record of the heaps](captures-with-different-heaps-judge-a-row-differently.md) is in ZooKeeper, and is lost with it. The new capture
closes the table with a barrier, which the channel that has the commit never reaches.

**What was tried.** That record, which covers a restart and a failover. To cover new queues too, it would have to be kept on the source or on every
copy, which was not built.

**How to avoid it.** After removing a data directory, or restoring one, let the replica catch up before you change the heap.

**Test.** `heap_and_data_directory_change_inside_a_commit` in [it/known-issues](../../it/known-issues), expected to fail.
