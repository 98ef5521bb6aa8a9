# A comparison brought a dropped type back

Fixed. Wrong answer.

**Found by.** The review of the code at format 6. An untraced finding of the fuzzer, from format 6 or earlier, fits it.

**How it showed.** A table took the name of a type that had just been dropped, and was unknown on the replica (42809, 42P01). The
log of the fuzzer's seed 3130033 fits this.

**Cause.** A comparison that was read before `DROP TYPE` was announced after it, and was believed: a drop did not count as a
change of types.

**Fix.** It counts.

**Cost.** As after `ALTER TYPE`, a table that gets a column of one's own type while another transaction drops a type is resynced.

**Test.** `CatalogUpdaterTest.aComparisonThatWasReadBeforeADropDoesNotBringTheTypeBack`.
