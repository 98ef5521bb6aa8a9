# `resync` said "Done" while a site lacked the new rows

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Found by reading, beside the same fault in `pause`. With a second site that was behind, `resync` said "Done",
and that site's readers still got the old rows or 40001.

**Cause.** The command asked only the first copy that answered, and `resync --all` waited only for the first site's readers.

**Fix.** Both wait for the readers of every site, for as long as it makes progress, and name a site that stands still.

**Cost.** A site that is down delays the command by about 10 s. Its JSON has a new field, `pending_sites`.

**Test.** `PauseAndWaitTest.aResyncNamesTheSiteAtWhichItIsNotDone`
