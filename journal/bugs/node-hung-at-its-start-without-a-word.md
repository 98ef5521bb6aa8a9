# A node hung at its start, without a word

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Three times in some sixty restarts on a busy machine, the gate led but the bookie, capture and apply never started. The log said nothing.

**Cause.** BookKeeper's `MetadataDrivers` and `ZKMetadataBookieDriver` each initialize the other. The client began with the first and the embedded bookie with the
second, and the two threads waited for each other.

**Fix.** `EmbeddedBookie` initializes `MetadataDrivers` first.

**Cost.** None.

**Test.** `DriverInitializationTest` checks that order. The deadlock itself was seen in a thread dump.
