# A table's name was denied for a moment when an older table took it unreported

Fixed. Wrong answer.

**Found by.** A tester of the fix for [the same with a new table](a-name-was-denied-between-two-looks.md).

**How it showed.** With no trigger firing, one transaction renamed a table and gave its name to another that existed already. If it committed amid a look at the catalogs that had doubts about only the first,
a reader got 42P01 for that name until the next look.

**Cause.** The look started over only if a second listing had a new table.

**Fix.** It starts over if the second listing differs in anything (`CatalogWatch`). It still does so twice at most.

**Cost.** Amid a flood of DDL of any kind, a look that finds a difference compares up to three times. Not measured.

**Test.** `DdlAmidALookTest`
