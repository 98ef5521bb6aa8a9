# A head that was cut off from its copy did not move to a peer that was a little behind

Fixed. Stall.

**Found by.** The promise check at format 6.

**How it showed.** In the timetable `head-cut` of the promise check, no read was answered for 30 s.

**Cause.** The site goes on publishing through the copy that the head cannot reach, so the peer never has what is published.

**Fix.** While the head gets no answer from its copy and does from another, nothing more is published through the first (`CopyChooser`). The other catches
up, and the head moves. What the status says while the head reaches no copy at all is [another bug](ready-while-no-read-is-answered.md).

**Cost.** Meanwhile the other shards' tables stand still too.

**Test.** `CopyChooserTest.theHeadLeavesACopyThatItCannotReachForOneThatIsAlwaysALittleBehind`
