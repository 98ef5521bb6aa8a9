# A restored former source stayed open if the data directory was old or lost too

Fixed. Wrong answer.

**Found by.** An independent test of the operator's tools.

**How it showed.** The machine of the old source, on which Tidemark ran, came back from before the switchover. `run` reached both databases and exited. The old source answered with old rows, and confirmed writes beside the primary.

**Cause.** Only the gate closed it, and the checks of a start without usable queues refuse before there is one.

**Fix.** Those checks close it before they refuse, by the primary's record and objects.

**Cost.** A start that is refused asks each server once more.

**Test.** `RestoredAfterSwitchoverTest.soIsAnyFormerSourceAlsoIfTidemarkStartsLater`.
