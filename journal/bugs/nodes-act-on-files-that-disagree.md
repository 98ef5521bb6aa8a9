# Nodes acted on configuration files that disagreed

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** By reading: if the nodes' files differ in who is a gate, or in which apply nodes name a site, two heads can answer or a
server can open too early. A head that is not on Linux trusts its wall clock for its lease.

**Cause.** Each node goes by its own file.

**Fix.** Each list that a proof rests on is now kept where all can see it.

- The gate's record in ZooKeeper has the gates of the leader's file. Only one of those may replace it, and only if its own file has them all. A leader
  that stops cleanly, or starts again, changes the list.
- A single server keeps the list of the apply nodes that may vouch for it, and gates and those nodes go by that. A gate changes it only while one of them allows publishing.
- A copy's fence says which head may be reopened without a gate, if any. An apply node whose file has another does nothing.
- A head without `/proc/uptime` takes no lease that ends, and `check` refuses two heads that are not on Linux.

**Cost.** If the leading gate is lost and its name then leaves the file, no gate leads until one of that name has been started. If all of a single server's own apply nodes leave
the file at once, it publishes nothing until an operator says that they are stopped; the status gives the statement. Two heads need Linux. The leader's znode and the layout have changed.

**Test.** `LeaderElectionTest.aLeaderWhoseFileHasNoOtherGateIsNotReplaced`, `CandidateTest`, `ChangedSiteTest.aServerPublishesNothingWithoutTheApplyNodeThatMayVouchForIt`,
`ReopeningTest.aHeadFromAnEarlierEpoch...`, `LostCopyOrHeadTest.aHeadWithoutTheSystemsUptimeTakesNoLeaseThatEnds`
