# A resynced table opened empty after the queues were lost

Fixed. Lost data.

**Found by.** The review of the code at format 6.

**How it showed.** The queues were lost with the rows of a resync in them, and the slot had gone back in a restart of the source.
The table opened with no rows, and the status was fine.

**Cause.** The message that reopens a table is in the WAL, and its rows are only in the queues. New queues brought the message
again without the rows.

**Fix.** That message now names its queues and the end of its rows, and ZooKeeper has that end before the message is written
(`ResyncedRows`). If one of its own queues is not on record, they have an old disk, and are replaced. If capture meets one of
other queues, the copies get a `Close` at the same barrier and
replay nothing. Capture first commits a `Close` on the source too, so the resync starts over. Its own catalog still opens the
table: a shard that had passed the barrier under the old queues has it open, and would silently miss its changes if capture took
it for closed.

**Cost.** At most one more resync after the queues are lost. The message `Open` has two new fields, and there is a new znode.

**Test.** `SabotageTest` with `RESYNC_OUTLIVES_ITS_QUEUES` and `RESYNC_OUTLIVES_AN_OLD_DISK`, and the `RESTORES` runs of `SimulationTest`.
