# Any local user could read the queues' files in a data directory that was made beforehand

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** After `mkdir` of the data directory, the bookie's journal and ledgers, which hold rows, were readable by all.

**Cause.** Only a directory that Tidemark had made itself was private. BookKeeper and ZooKeeper write their files by the umask.

**Fix.** The folders `queue` and `coordination` are made for their owner alone.

**Cost.** None.

**Test.** `PrivatePortsTest.aClientWithoutItsCertificateIsServedAtNoPort`
