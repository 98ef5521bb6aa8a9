# The gate forgot that a table was closed, when a rebuilt copy disagreed about since when

Fixed. Wrong answer.

**Found by.** The simulation (`REQUESTS:27` and `REQUESTS:564`), once a requested resync held no site.

**How it showed.** The head of a waiting site published an LSN at which two tables were closed, with a catalog from before that.

**Cause.** During a wait, the gate dropped all catalogs between a copy's first closing and its latest. A copy that is filled from the source keeps its tables closed for longer than the others, so its wait begins at a commit
at which they had none. Their catalog of that commit stayed, those that said "closed" went, and it then stood for the whole stretch.

**Fix.** The gate drops only catalogs that hold the site, and never the one at which some copy stands (`PublishedCatalogs.add`).

**Test.** `SimulationTest.aSeedInWhichARebuiltCopyHasALongerWaitKeepsEveryPromise`
