# Without a gate, a head whose disk was from before its last restart stayed closed

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** The conditions of cluster.md hold, but the site's apply node does not reopen the head.

**Cause.** It wants the copies' fence to be the head's epoch, and each restart takes a new epoch.

**Fix.** A copy's fence now says which head it is for, if that is the site's only one. The apply node gives that head the highest such epoch among the
copies that have not restarted (`HeadReopening`).

**Cost.** The apply node's file must spell the head's address as the gate's does.

**Test.** `ReopeningTest.aHeadFromAnEarlierEpochOpensWithoutAGateIfTheCopiesKnowItAsTheOnlyOne`, `HeadReopeningTest`
