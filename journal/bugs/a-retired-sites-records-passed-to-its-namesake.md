# A retired site's records passed to a later site of its name

Fixed. Stop.

**Found by.** A reading of the merged code; [the merge](../merging-growth.md).

**How it showed.** `/server-` and `/cutoffs-` stayed in ZooKeeper. A later site of that name would have reported cut-offs as lost that it never had, and at the same address would have waited for an operator's word.

**Cause.** `forgetSite` had its own list of znodes, from before those two.

**Fix.** The list is beside the paths in `Znodes`. A reload that adds a site under a retired name removes them too, since a site that could not be closed keeps its records.

**Test.** `ReloadTest.aSiteThatIsDownIsNotClosedAndAnotherReplicatorAtItsAddressIsLeftAlone`, for `retire`
