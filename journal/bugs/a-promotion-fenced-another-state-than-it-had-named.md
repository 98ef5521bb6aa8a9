# A promotion fenced another state than the one that it had named

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading. If a sync began while the operator was being asked, or the queues were drained, the checks before the fence were skipped. If a
sync ended meanwhile, its new state was promoted, and the report said that it had been discarded.

**Cause.** Whether to go back to the former state was decided twice.

**Fix.** The first decision stands. If the replica no longer fits it, the promotion stops before the fence.

**Cost.** The command has to be run again then.

**Test.** `FormerStateTest.aReplicaIsNotFencedIfItsStateIsNoLongerTheOneAgreedTo`
