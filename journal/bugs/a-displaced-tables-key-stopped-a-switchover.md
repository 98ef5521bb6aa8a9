# The key of a displaced table stopped a switchover after a clean dry run

Fixed. Stop.

**Found by.** An independent test of the operator's tools.

**How it showed.** An analyst's table on the replica had given way to the source's namesake. The switchover ended behind the fence with `relation "limits_pkey" already exists`, and the table took writes nowhere.

**Cause.** A renamed table's indexes keep their names, and the checks before the fence did not look at the names of the source's indexes.

**Fix.** They do, for any index or table of the replica's own, and refuse before the source is stopped. At first that refusal could not be accepted, as the missing index could before; an older test showed it.

**Cost.** One more query before the source is stopped.

**Test.** `NamesakesTest.theKeyOfADisplacedTableIsRefusedBeforeTheFence`.
