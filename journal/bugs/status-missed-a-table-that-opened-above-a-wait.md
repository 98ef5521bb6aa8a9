# The status missed a table that had opened above the LSN at which its site waited

Fixed. Status.

**Found by.** The promise check.

**How it showed.** Five tables were closed during the first sync, which holds no site. They were resynced while the site waited for another table. They went on
refusing readers for up to 30 s, and the status named only that other table.

**Cause.** For a site that waits, the status listed the tables that are closed at the LSN that it would publish otherwise. Readers see the one below the wait.

**Fix.** While any table is listed, those that are closed at the consistent LSN are listed too, with the cause `changed_ahead`.

**Cost.** None.

**Test.** `WaitingSiteTest.aTableThatOpensAboveTheWaitIsStillListed`
