# A ZooKeeper that has gone back gives out ledger ids again, and capture stops

Open. Stop.

**How it showed.** A node's `coordination` directory was restored from an earlier copy, and its `queue` directory was not. The queues were replaced, and all went
on. After the next crash, capture stopped for good: "The queue's last frame is not at the expected position". The replica kept what it had.

**Cause.** Not proven, but it fits: ZooKeeper counts the ledgers' ids, so a new ledger gets the id of one that the bookie still has. Its recovery then finds the
old ledger's further entries. [A ruined log](a-full-disk-ruined-zookeepers-log.md) led to the same error, and is fixed.

**What was tried.** Nothing yet. New queues would have to take their ids above all that any bookie has, or at random.

**How to avoid it.** Restore a data directory as a whole, or remove it. Once it has happened, run `tidemark resync --all`.

**Test.** `restored_zookeeper_gives_out_ledger_ids_again` in [it/known-issues](../../it/known-issues), expected to fail.
