# While Tidemark was stopped, updates failed during `DROP INDEX CONCURRENTLY` of an identity index

Fixed. Harm to the source.

**Found by.** Known at format 6.

**How it showed.** They failed for as long as that command took.

**Cause.** The trigger asks capture to unpublish the table, and went on without an answer.

**Fix.** It waits for ten seconds, and then refuses the command with 55000 and the remedy.

**Cost.** While Tidemark is stopped, that index can be dropped only without `CONCURRENTLY`.

**Test.** `NeighboursTest.anIdentityIndexIsNotDroppedConcurrentlyWhileNobodyAnswers`
