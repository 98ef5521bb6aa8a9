# Behind a stalled copy, each new capture made the source keep more WAL

Fixed. Harm to the source.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading, and then in a unit test. With replicated queues the source is to keep about 256 MB that the queues already have.

**Cause.** A capture counted that from its own start. If captures changed more often than every 128 MB of WAL, the slot never moved.

**Fix.** A capture that finds a copy further behind than that confirms the slot up to the gate at once.

**Cost.** None.

**Test.** `WalReleasePolicyTest.aNewCaptureKeepsNoMoreBehindACopyThatIsFarBehindAlready`.
