# `verify` found no difference though a GIN or GiST index of the replica lacked a row

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** With such an index damaged by hand, a search found nothing, and `verify` said "No difference". It said the same of every index that it had not read,
as of one that the planner passes over for another.

**Cause.** `verify` read an index only by `=`, and kept silent where that was not possible.

**Fix.** It scans a GiST or SP-GiST index as a whole by `IS NULL` and `IS NOT NULL`, and a GIN index by a condition that makes it read all entries, and
compares the counts with the table's. Each index that it has not read in full, and each site with a spare head, is listed under "Not checked in full", and in
the JSON as `unread`. The verdict is then "No difference in what was checked". [What is left](verify-does-not-read-indexes.md).

**Cost.** A few more scans of each table that has such an index.

**Test.** `VerifyTest.soIsOneOfAnotherKindAndWhatCannotBeReadIsNamed` and `anIndexThatThePlannerPassesOverOrThatHasAUsersFunctionIsReadToo`
