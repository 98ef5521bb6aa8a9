# A long comment killed capture, and large definitions broke a promotion

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** Any user's comment of 300 MB ended the node with `OutOfMemoryError`, at every start. One of 21 MB crashed `promote`. With
over 20 MB of definitions, an interrupted promotion never resumed.

**Cause.** All definitions were read as one value without a bound, and Jackson refuses to read a string above 20 MB.

**Fix.** Jackson's limit is lifted. The source holds back a statement above 4 MB, and the whole above a twelfth of the heap; then
`DefinitionPrinter` tries again with 64 kB and 4 kB for a statement. A statement that was held back, or has no UTF-8 form, becomes one that
fails, so it is listed and what needs it is left out. If even that is too much, there is a warning, the older reading stays, and a planned
promotion refuses.

**Cost.** Definitions above those bounds are not carried.

**Test.** `WhatIsLeftOutTest.aHugeCommentIsListedAndHoldsUpNothing`, `WhatIsLeftOutTest.aReadingStaysWithinItsBound`,
`WhatIsLeftOutTest.largeDefinitionsCanBeReadBackWhenAPromotionResumes`
