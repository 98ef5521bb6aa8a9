# An only head that left the file with its copy went on answering

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A site's only head and the copy that it read were taken out of the file, and a new head was put in. The old one still ran,
and answered at its old LSN while the new one showed more.

**Cause.** An only head's lease has no end, so only a fence on the copy that it reads can stop it. No gate fences a copy that is not in its file.

**Fix.** ZooKeeper's record of that lease now has the head's address and its copies (`EndlessLease`), and the copies keep it too, for a ZooKeeper that is new.
Fences count only if all of those are still in the file.
Otherwise the gate connects to the old head, with no password but one from the password file, and has it stand by. If it cannot, the new head stays closed until an
operator says that the old one is shut down; the status gives the statement.

**Cost.** Replacing a lost only head at another address, together with a lost copy, takes that one statement. The znode and the head's layout have changed.

**Test.** `ChangedSiteTest.anOnlyHeadThatLeftTheFileWithItsCopyStopsBeforeTheNextOpens`
