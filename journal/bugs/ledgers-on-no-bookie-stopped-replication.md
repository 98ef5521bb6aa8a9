# Ledgers that were only on two lost disks stopped replication

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Two of three queue nodes returned empty. The third was down when some ledgers were written and closed, and ZooKeeper, on another machine, still listed them. Every read
failed with "no queue node returns entry", until an operator removed all data directories.

**Cause.** Queues counted as old only if they ended too early.

**Fix.** If every bookie of the cluster file denies having a manifest, or the frame at a copy's cursor, the queues are made again. A bookie that is down, or has yet to catch up on an open ledger, denies nothing.

**Cost.** None. With `[existing]` servers this is still left to the operator, since Tidemark does not know all their bookies.

**Test.** `TwoBadDisksTest.queuesWhoseLedgersAreOnNoBookieAreReplaced`.
