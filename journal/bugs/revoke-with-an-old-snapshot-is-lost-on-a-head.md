# A REVOKE was lost on a head, with an old snapshot or on the placeholder of an ordinary change

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An administrator had begun a `REPEATABLE READ` transaction. The head then closed a table for a reader that cannot be terminated.
A `REVOKE` on that table committed, and the role could read it again once it opened. In any transaction, the same happened on the placeholder
of a name that the head's schema had passed.

**Cause.** The statement goes to the placeholder. [The trigger that refuses that](revoke-on-a-head-that-passed-a-reader-was-lost.md) looked for placeholders in the
transaction's snapshot, which had none. And it was there only while the head had passed a reader.

**Fix.** Every head has the trigger until it is promoted. It starts from the catalog rows that the statement has written, which any snapshot sees. It refuses if they belong
to a placeholder, or to a relation of which the snapshot does not know what it is.

**Cost.** On a head, each `GRANT` and `REVOKE` reads `pg_class` and `pg_attribute` once. It raises 40001 on any placeholder, and on a view or a column that is newer than the transaction's snapshot.
The head's layout has changed.

**Test.** `OneMachineTest.aRevokeIsNotLostOnAPlaceholderThatIsNewerThanItsSnapshot`, `HeadAheadOfItsLsnTest.aRevokeIsNotLostOnThePlaceholderOfANameThatTheHeadHasPassed`
