# The status was healthy while grants and views did not arrive

Fixed. Status.

**Found by.** An independent test with situations from other replicators' bug reports: 16,000 tables, of which one was replicated.

**How it showed.** Readers got 42501 and 42P01. The status said `following`, and `check` found nothing. Only the log said that the definitions exceed 42 MB.

**Cause.** `DefinitionWatch` told nobody why it had no reading: not if that was too large, not if it failed, and not if a table had been locked ever since the first start.

**Fix.** Capture passes each of the three on, and the status is then `waiting`, with that reason. `check` reads the definitions too, and counts the first two as errors.

**Cost.** `check` takes one reading longer, and goes by its own heap. **The bound still counts tables that are not selected;** a larger heap lifts it.

**Test.** `UnreadDefinitionsTest`, for the size. The other two reasons have no test.
