# A larger heap left a catalog in the history that no copy had

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** While the queues took no frames, a wide row closed its table. Capture was restarted with a larger heap, and passed the row on. The
history of catalogs still had the table closed, and the next attempt or a rebuilt copy would have started from that.

**Cause.** A new heap [counted from the highest watermark](captures-with-different-heaps-judge-a-row-differently.md). But a catalog is stored before
its frames are.

**Fix.** It counts only above the history's last entry too.

**Cost.** None.

**Test.** `OversizedMessageTest.aLargerHeapAgreesWithACatalogWhoseFramesWereNeverQueued`
