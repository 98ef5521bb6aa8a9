# A ZooKeeper that had gone back gave out ledger ids again, and capture stopped

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A node's `coordination` directory was restored from an earlier copy, and its `queue` directory was not. The queues were replaced, and all went
on. After the next crash, capture stopped for good: "The queue's last frame is not at the expected position".

**Cause.** ZooKeeper counted the ledgers' ids, so a new ledger got the id of one that the bookie still had. Its recovery then found the old ledger's further entries.

**Fix.** Each client counts its ids from a random number (`RandomLedgerIds`). With `[existing]` servers, whose ids others share, nothing changes.

**Cost.** One more [patch to BookKeeper](../bugs-in-the-libraries.md#b15). A queue's end takes six bytes more in a message.

**Test.** `QueueWriterTest.aZooKeeperThatHasGoneBackGivesNoLedgerTheEntriesOfAnother`.
