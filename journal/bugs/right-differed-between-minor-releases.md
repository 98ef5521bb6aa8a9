# `right()` in a generated column could differ between minor releases

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Found by comparing releases: `right(t, -2147483648)` is the whole text on some, and empty on those that have corrected it. It
counted as proven on all.

**Cause.** The proof told servers apart by their major release at most.

**Fix.** Both servers give their answer for that length. If they differ, `right()` is proven only with another constant as its length.

**Cost.** Between such servers, a table whose generated column takes that length from a row is closed.

**Test.** `GeneratedColumnsTest.rightOfALengthThatARowGivesNeedsTheSameAnswerForTheLowest`
