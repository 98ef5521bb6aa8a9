# A promotion dropped lesser options without a word

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The promoted database lacked columns' `n_distinct`, `CLUSTER ON`, indexes' storage options, some options of aggregates
and ranges, comments on some kinds of object, grants on catalogs' columns and grants on the database. The report named none.

**Cause.** `definitions.sql` did not look at them.

**Fix.** The first three are made, and the others are listed.

**Cost.** None.

**Test.** `WhatIsLeftOutTest.lesserOptionsAreMadeOrListed`
