# A change of owner in the source's last moments was undone by a promotion

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A table was taken from its owner, and the source was lost before the definitions were read again. After `promote --source-lost` the former owner had the table, with its later rows.

**Cause.** [The grants were withheld](promotion-made-a-grant-that-had-been-revoked.md), but owners were set as they were last read.

**Fix.** Owners now wait for `--accept-old-grants` too. Meanwhile each ordinary role's objects belong to a stand-in, which has that role's rights and no members, so that their index functions do not run with Tidemark's.
Without a superuser [it is done in another way](plain-role-undoes-a-lost-change-of-owner.md).

**Cost.** If the source's last DDL was lost, an application that connects as its tables' owner waits for the second command, as all others do.

**Test.** `LastRevokeTest.afterDdlThatCouldNotBePrintedTheOwnersWaitToo`
