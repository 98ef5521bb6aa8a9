# A bookie leaked ZooKeeper sessions during an outage

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** After ZooKeeper had been away for several session timeouts, a bookie had several sessions. The expiry of a stray one closes the
live one, which holds the bookie's registration.

**Cause.** Only BookKeeper's client had been given `LedgerMetadataZooKeeper`. The bookie's driver made the library's own.

**Fix.** The bookie uses the same client.

**Cost.** None.

**Test.** `LedgerMetadataZooKeeperTest.norDoesABookies`
