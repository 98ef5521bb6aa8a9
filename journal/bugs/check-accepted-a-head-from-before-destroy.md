# `check` accepted a head or a copy that was left from before `destroy`

Fixed. Status.

**Found by.** A tester of the operator's tools.

**How it showed.** It said "Ready". `run` then did the whole initial sync, and stood at "the head is not empty".

**Cause.** Any installation of Tidemark's counted as a suitable database.

**Fix.** It is an error if a head or a copy belongs to a replicator that neither the source nor the first copy has.

**Cost.** None.

**Test.** `FreshStartTest.checkNamesAHeadAndACopyThatAreLeftFromBeforeDestroy`.
