# A promotion rewrote a trigger's name and arguments, or let it miss updates

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** From a source of PostgreSQL 18, a trigger on `UPDATE OF fee OR TRUNCATE`, where `fee` is generated, no longer fired when
`fee` changed. And a name or an argument with the text `UPDATE OF fee ON` got a column's name spliced in, unescaped.

**Cause.** The inputs of a generated column were added to the trigger's list by a `replace()` over its whole definition.

**Fix.** They are put in at the one place where that list begins.

**Cost.** None.

**Test.** `WhatIsLeftOutTest.aTriggerOnAGeneratedColumnKeepsItsNameAndArgumentsAndStillFires`
