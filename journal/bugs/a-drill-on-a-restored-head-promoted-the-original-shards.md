# A drill on a restored head promoted the shards of the original

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** A head and its shards were restored on test machines. `promote --source-lost --replica TEST_HEAD` named only that head, and then converted the live shards for good.

**Cause.** The command follows the head's foreign servers, and a backup has the original's addresses.

**Fix.** It lists the servers before it asks. `ForeignHeadCheck` refuses if a gate's sessions on the copies keep working for 15 s while the head has none. Those of a lost gate stand still, so a disaster takes one command as before. [With Tidemark stopped, only the list tells](a-clone-with-its-data-directory-passes-for-the-original.md).

**Cost.** Up to 3 s more, if a lost gate has left sessions on the copies and none on the head. If a gate runs but cannot reach the head, the promotion needs `--config`, or that gate stopped.

**Test.** `RestoredBackupsTest.aRestoredHeadDoesNotPromoteTheCopiesOfTheOriginal`.
