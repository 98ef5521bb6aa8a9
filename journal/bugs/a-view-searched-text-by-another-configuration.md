# A view searched text by the replica's configuration

Fixed. Wrong answer.

**Found by.** An independent check of the limits that the project's notes admit.

**How it showed.** The source's `english` had been altered not to stem. A view found one row there, and two on the replica.

**Cause.** Nothing compared the built-in configurations.

**Fix.** One whose mappings have been altered is a prerequisite: nothing that searches text is carried until the replica has the same. [Dictionaries](text-search-goes-by-the-replicas-dictionaries.md) were added later.

**Cost.** None.

**Test.** `ReplacedObjectsTest.aViewThatSearchesTextWaitsForTheSourcesConfiguration`.
