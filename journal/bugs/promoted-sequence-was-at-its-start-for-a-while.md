# A promoted sequence was at its start for a while

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A client that called `nextval` during the conversion got 1, though the source had given 500. Applications that are
already trying to reach the new server are such clients.

**Cause.** Sequences got their values in the last steps of the conversion, after their owners and grants.

**Fix.** The value is set in the transaction that creates the sequence.

**Cost.** None.

**Test.** `DuringConversionTest.aSequenceIsNeverAtItsStart`
