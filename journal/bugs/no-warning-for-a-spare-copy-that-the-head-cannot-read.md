# The status did not warn of a spare copy that the head could not read

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A spare copy that applied all changes, but was cut off from the head or refused its connections, was listed as `following`, with no
warning.

**Cause.** The head's probes of the copies served only to choose among them.

**Fix.** The status warns of a spare copy that has given the head no answer for 5 s.

**Cost.** None.

**Test.** `ObservedHealthTest.aSpareCopyThatTheHeadCannotReadIsWarnedOf`
