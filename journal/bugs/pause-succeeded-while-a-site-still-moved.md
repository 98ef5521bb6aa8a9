# `pause` exited with 0 while the replica still moved

Fixed. Wrong answer.

**Found by.** Known at format 6. The promise check at that format found it too.

**How it showed.** `tidemark pause && psql ...` read a replica that had yet to reach the pause. With two sites, `pause` said
`reached` while the second was still applying.

**Cause.** The command waited for the first site only, and exited with 0 whatever came of that.

**Fix.** It waits for every site that has not been promoted. If one is not there after 30 s, it names the site and exits with 1.

**Cost.** `pause` fails while a site is down, or waits for a closed table. The pause is in force all the same.

**Test.** `PauseAndWaitTest.aPauseFailsUntilEverySiteHasStopped`
