# A copy that was filled anew lost the changes of a table in a requested resync

Fixed. Lost data.

**How it showed.** The site had published past a requested resync when `resync --all` began, and the source was lost before that ended. `promote` went back to the former state, and could only leave the table out.

**Cause.** The copy keeps such a table's changes in `tidemark_data.stage`. The sync emptied that, and the former state did not include it.

**Fix.** `FormerState` saves those streams with its other bookkeeping, and puts them back.

**Cost.** They are copied once, as text, when the sync begins.

**Test.** `MissingTableTest.aRequestedResyncThatAResyncOfAllCutsShortLosesNoChange`
