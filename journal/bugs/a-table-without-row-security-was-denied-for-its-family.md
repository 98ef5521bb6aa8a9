# A table that lost its row security was denied while its parent or partition kept some

Fixed. Stop.

**Found by.** An independent test of what clients see.

**How it showed.** After `DISABLE ROW LEVEL SECURITY` on one of the two, its readers got 42501 for good.

**Cause.** A view records whether its table has row security itself, and withholds definitions that disagree. It was made again only when the limits of the whole family changed.

**Fix.** `CatalogDiff` counts that change too.

**Cost.** It is a schema change for that table's readers.

**Test.** `ReplacedObjectsTest.aTableThatLosesItsRowSecurityIsReadThoughItsFamilyKeepsSome`.
