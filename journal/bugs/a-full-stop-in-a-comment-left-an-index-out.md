# A full stop in a function's comment left its index out

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The replica did without an index whose function had a comment such as `-- Doubles it.`, since it "may call another role's code by
name".

**Cause.** Any word before a dot in the body counted as a schema.

**Fix.** Comments are taken out first, unless the body has a backslash, a dollar quote or a nested comment.

**Cost.** None.

**Test.** `ReplicaUsersCodeTest.butAFullStopInACommentNamesNothing`
