# Two heads answered after a copy was added during a partition

Fixed. Wrong answer.

**Found by.** An independent test of the cluster under load and faults.

**How it showed.** The active head and the only copy were cut off, and an operator added a copy. The second head gave 11 rows, and ten seconds later the first gave 10.

**Cause.** A head without a lease answers while the copies that it knows have its epoch. Its successor was content with a fence on any copy of the present file.

**Fix.** ZooKeeper's record of the lease (`EndlessLease`) is kept for one of two heads too. It has every copy that the head may read, and those that it is sure to ask. Only a fence on one of the latter counts. Otherwise the gate has to reach the old head, or an operator confirms that it is shut down. A copy was still known by its address, which left [one that is replaced there](a-copy-replaced-under-its-address-lets-two-heads-answer.md).

**Cost.** That site stays closed until the partition ends or an operator acts. A change of head writes to ZooKeeper once more.

**Test.** `ChangedSiteTest.aCopyThatIsAddedDoesNotStopAHeadThatIsCutOffWithItsOwn`, `HeadPublisherTest.aFenceOnACopyThatTheOldHeadDoesNotAskStopsNothing`
