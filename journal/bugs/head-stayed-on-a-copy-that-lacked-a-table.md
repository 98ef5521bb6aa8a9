# A head stayed on a copy that lacked a table, though the spare copy had it

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading: a copy that cannot create a table keeps it closed until an operator removes the cause, and the head went on reading that copy.

**Cause.** The choice of copy ignored the tables that a copy has closed by itself.

**Fix.** The head moves to a copy that has closed fewer, for as long as that keeps up (`CopyChooser`). [A resync still closes the table](table-refuses-though-the-spare-copy-has-it.md).

**Cost.** None.

**Test.** `CopyChooserTest.theHeadReadsTheCopyThatHasTheTableForAsLongAsThatKeepsUp`
