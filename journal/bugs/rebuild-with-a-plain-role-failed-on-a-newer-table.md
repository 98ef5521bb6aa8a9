# With a plain role, a rebuild from the source failed for good on a newer table

Fixed. Stop.

**Found by.** The promise check.

**How it showed.** A site was to be rebuilt from the source, with the role of `tidemark grants`. Every attempt ended with "permission denied for table", so the
site refused readers from then on.

**Cause.** `tidemark grants` gives the role `SELECT` on the tables that exist then. The resync of a later table first calls `grant_reading`, but a sync of all
tables did not.

**Fix.** `PostgresSnapshot` calls it for each table of the snapshot that the role may not read.

**Cost.** None.

**Test.** `DatabaseAccessTest.theDocumentedRolesAreEnoughAndNoPasswordShows`
