# `promote --replica` on a spare head said that the initial sync was not complete

Fixed. Status.

**Found by.** A tester of the fixes of format 7.

**How it showed.** The head had never been active. The command said "the replica has no consistent state", and to wait for the sync, though the site could be promoted.

**Cause.** A head gets the copies' addresses when it becomes active. With none, the site looked like a single server without a state.

**Fix.** The error says that the head knows no copies, and to name the other head or give the cluster file.

**Cost.** None.

**Test.** `BeforeTheDrainTest.aHeadThatWasNeverActiveSaysSo`
