# A first copy at a new address left the second site behind

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** The machine with `run` and the first replica was replaced under another name. Tidemark started as a new replicator. The second site never moved again, and the old slot kept WAL without a warning.

**Cause.** [`SurvivingCopies`](a-fresh-start-left-the-other-copies-behind.md) looked only at slots that were made for the first copy's address.

**Fix.** It also looks at idle slots that were made for another. If a copy belongs to one, the start changes nothing and says what to do, and `check` warns. It does not go on unasked, since the copy may be that of another Tidemark which is stopped. Start once with a new data directory and only the surviving site, run `resync --all` if that is asked for, and then add the new one. A slot that is still being read counts as another Tidemark's, as before.

**Cost.** That start needs an operator. A first start also waits for a copy that does not answer, if the source has any idle slot of Tidemark's.

**Test.** `FreshStartTest.aFirstCopyAtANewAddressDoesNotLeaveTheSecondSiteBehind`.
