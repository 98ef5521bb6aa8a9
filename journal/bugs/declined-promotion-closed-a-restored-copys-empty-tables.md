# A declined promotion closed a restored copy's empty tables, and nothing could keep them

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A copy was restored from a dump, without an error. One partition was empty, as on the source. `promote --source-lost` was answered with no, and said
"nothing was changed". But it had closed that partition, and every later promotion left it out, with its parent.

**Cause.** [The promotion closed the empty tables](a-restore-without-triggers-doubles-rows.md) as soon as it connected. It did not say how to keep them.

**Fix.** It names them before it asks, with the statement that declares them rightly empty, and closes them only once it goes ahead. It cannot decide that alone: loading no rows and
failing to load any leave the same table.

**Cost.** None.

**Test.** `RestoredDatabaseTest.aPromotionKeepsThoseThatTheOperatorKnowsToBeEmpty`
