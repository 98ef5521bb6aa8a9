# `promote` reported success on a site that was restored to its time as the primary

Fixed. Wrong answer.

**Found by.** An independent test of the operator's tools.

**How it showed.** After a drill, over and back, the site got a backup from in between while Tidemark was stopped. `promote` exited with 0, and said that the site had all rows and the source was closed. Neither was so.

**Cause.** The backup has the record of the drill's promotion, which passed for one to resume. [The earlier fix](a-restored-former-primary-took-writes.md) had taught only the nodes.

**Fix.** The command refuses a former source, also with `--source-lost`: that database takes writes as it is.

**Not covered.** If no database with the later record answers, or with `--replica`, nothing shows that the record is old.

**Cost.** One more connection to each of the site's copies before a promotion.

**Test.** `RestoredAfterSwitchoverTest.soIsAnyFormerSourceAlsoIfTidemarkStartsLater`.
