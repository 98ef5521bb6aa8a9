# Two bad disks at once lost acknowledged frames

Fixed. Lost data.

**Found by.** Known at format 6.

**How it showed.** Two of three queue nodes returned empty, and the third was down when a frame was written. The source had released that WAL, so the
replica stood still until `resync --all`.

**Cause.** The slot was confirmed up to the gate, as soon as two bookies had a frame. Replicated queues were never checked against the replica.

**Fix.** The slot follows what every copy has applied, with replicated queues too (`WalReleasePolicy`). Capture then reads lost frames again. If the first copy
had already taken them, its cursors or the slot show that (`OldQueuesCheck`), and new queues are made. If a whole ledger that
is still needed is gone, [they are too](ledgers-on-no-bookie-stopped-replication.md). Only behind a copy that lags by more than 128 to 256 MB of WAL,
or a quarter of `max_slot_wal_keep_size`, do the queues take over from the source. [Then all tables are copied again](two-bad-disks-lose-frames-behind-a-stalled-site.md).

**Cost.** While a copy is stalled or paused, the source keeps up to 384 MB more of WAL, and a new capture has it decoded again.

**Test.** `TwoBadDisksTest`, `WalReleasePolicyTest.redundantQueuesKeepWhatIsNotAppliedAsFarAsTheSourceCanSpareIt`.
