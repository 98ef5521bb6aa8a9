# A spare head kept an old name that a reader had locked

Fixed. Status.

**Found by.** `KnownTablesTest`, on a busy machine.

**How it showed.** A table was renamed, and that was published. A spare head went on raising 40001 for the old name, and not 42P01, until the next schema change.

**Cause.** A placeholder is dropped without waiting for its lock. The active head tries again whenever it publishes. A spare publishes nothing, and tried once.

**Fix.** It tries again at each round of its upkeep, for as long as it holds a name (`HeadSession.releaseNamesOfSpare`).

**Test.** `KnownTablesTest.aSpareHeadKnowsWhatIsPublishedAndOneThatIsFrozenHoldsNothingBack` now holds that lock itself.
