# A site was not ready after its head had left a frozen copy

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** If the copy froze during a query of the probe, readers got answers from the spare copy, and `/readyz` gave 503 for 8 s.

**Cause.** The probe's session on the head was waiting for the frozen copy. Such a session cannot be terminated, since it first cancels its query there.

**Fix.** `ReaderProbe` gives its session up when the head turns to another copy.

**Cost.** None.

**Test.** `ObservedHealthTest.theProbeStartsAnewWhenTheHeadReadsAnotherCopy`
