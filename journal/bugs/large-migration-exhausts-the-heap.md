# A large migration in one transaction exhausted the heap

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** 40 `ALTER TABLE`s on 1,000 partitions ended the node with `OutOfMemoryError`, and again at a restart.

**Cause.** Capture kept every description of an open transaction as objects, since it may have to apply them again after a rollback or another commit.

**Fix.** Beyond 128 kB of text, a transaction's descriptions are compressed into a nameless file in the data directory (`SpilledTextFile`), and read
back one at a time.

**Cost.** Such a migration is parsed twice, and takes some disk until it commits.

**Test.** `CaptureTest.theSchemaChangesOfALargeMigrationAreSpilledUntilItEnds`
