# A REVOKE was lost on a head that had passed a reader

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The head had [closed a table for a reader that cannot be terminated](read-on-a-frozen-copy-stops-the-site.md). A `REVOKE` on that table
succeeded, and the role could read it again once it opened.

**Cause.** The statement went to the placeholder that had the table's name.

**Fix.** For that time an event trigger refuses `GRANT` and `REVOKE` on placeholders with 40001. Nobody can read the table meanwhile.

**Cost.** The statement has to be repeated when the table is open, also one `ON ALL TABLES IN SCHEMA`.

**Test.** `OneMachineTest.aHeadThatPassesAReaderDeniesNoNameOrValueAndLosesNoRevoke`
