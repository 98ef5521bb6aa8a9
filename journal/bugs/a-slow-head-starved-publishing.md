# A slow head starved publishing

Fixed. Stall.

**Found by.** A fault test of ordinary failures under load.

**How it showed.** With 300 ms for each sync of the active head's disk, nothing was published, and the spare was never used.

**Cause.** A renewal of the lease comes before publishing, and was due 250 ms after the last one had begun.

**Fix.** It is due 250 ms after the last one has ended. A spare that commits far faster [takes over](../slow-machines.md).

**Test.** `HeadPublisherTest.slowRenewals…`, `StagedFaultsTest.aSlowHead…`, and the variant `head-slow-link`.
