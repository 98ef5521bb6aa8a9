# `run` refused a new site whose name sorts first

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** With `sites.dr` added to `sites.main`, `run` exited with 2: "the data directory belongs to another replica".

**Cause.** It compared only the first copy with the first of its last run.

**Fix.** The first copy may be an empty database, if the file still names a copy of the last run.

**Cost.** None. The new site has to answer at that start.

**Test.** `ChangedSiteTest.runFillsANewSiteWhoseNameSortsFirst`
