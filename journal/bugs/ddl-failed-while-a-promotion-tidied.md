# A user's DDL failed while a promotion of real tables removed Tidemark's schema

Fixed. Stop.

**Found by.** The promise check, in three of four switchovers.

**How it showed.** Some 10 to 16 s after writes had opened, a statement on the new primary got 42P01 for `tidemark_data.freed_names`. Nothing was lost.

**Cause.** Row versions drop the replica's event triggers when they take back their last schema changes. Real tables have no such step, so the triggers stayed until their schema was dropped. A statement that fired one meanwhile waited for that, and then found nothing.

**Fix.** The step that ends the guards drops them too, before writes open.

**Test.** `OrdinaryOwnerTest.onceRealTablesTakeWritesNoDdlReadsTidemarksSchema`. Without the fix, its own renaming of the view fires the trigger, and fails in the same way. A first form locked the view, and so the catalogs beneath it, which stopped all logins.
