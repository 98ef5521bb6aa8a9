# Publishing a change to many tables ran out of locks

Fixed. Stop.

**Found by.** `LargeSchemaChangeTest.theViewsOfOneTransactionAreMadeInStepsToo`, which is also its test.

**How it showed.** After one transaction had dropped a column of 130 tables, a replica with a small lock table failed to publish, again and again.

**Cause.** The publishing statement releases as many freed names as its share of the lock table allows. Carrying the definitions then did so again, in the same transaction.

**Fix.** `follow()` leaves that out if its transaction has done it. It costs nothing.
