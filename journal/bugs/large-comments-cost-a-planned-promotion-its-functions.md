# One user's large comments cost a planned promotion the others' functions

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** When all definitions together exceeded a twelfth of the heap, which any role can bring about with comments, a reading
kept only those below 64 kB or 4 kB. A planned promotion stopped the source all the same, and said only afterwards that the longer functions
and views were left out, for good.

**Cause.** Only a reading that failed altogether was a reason to refuse.

**Fix.** A planned promotion refuses, with the source still writable, if the reading had to be shortened. After a loss such definitions are
listed, as before.

**Cost.** That refusal, until the heap is raised or the definitions are dropped.

**Test.** `WhatIsLeftOutTest.oneUsersCommentsDoNotCostAPlannedPromotionTheOthersFunctions`
