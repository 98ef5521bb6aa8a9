# A placeholder's grant to `PUBLIC` could reach another table's view

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The source dropped `a.t`. The owner of the replica's schemas `a` and `b` swapped their names between Tidemark's `CREATE VIEW a.t`
and its `GRANT`. Every role could then read `b.t`. The test stages that moment with an event trigger.

**Cause.** `GRANT` goes by name, and no lock prevents a rename. Real views [are guarded against that](the-owner-of-two-schemas-can-swap-their-views.md), but placeholders were not.

**Fix.** Making a placeholder fails if its schema is altered meanwhile (`in_same_schema`). A head's later grant on its columns fails unless it has reached the placeholder itself.

**Cost.** There is no placeholder in another role's schema that is altered at that very moment. A reader then gets 42P01, and not 40001.

**Test.** `ReplicaUsersViewsTest.norDoTheyLeadAPlaceholdersGrantToAnotherTable`, and the end of `norDoTheyOpenAnotherTableOnAHead`
