# An only head opened while the head that had left the file still had its lease

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading, and then in the controller alone. A site has two heads, and a gate whose file names only the spare takes over. If that gate
cannot reach the copy that the other head reads, both can answer for up to 3 s, the other at its old LSN.

**Cause.** The wait for a lease that ends went by the number of heads in the present file.

**Fix.** It goes by ZooKeeper's record too: if no lease without end is on it, the last one may be running.

**Cost.** Up to 3.3 s, once, if a copy cannot be fenced.

**Test.** `HeadPublisherTest.itWaitsForTheLeaseOfAHeadThatHasLeftTheFile`
