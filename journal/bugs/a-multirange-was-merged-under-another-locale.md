# A multirange of text was merged under another locale

Fixed. Wrong answer.

**Found by.** A reading of the documents at format 6.

**How it showed.** `{[a,b),[C,d)}` read `{[C,d)}` on a replica with another locale, for good.

**Cause.** Values travel as text, and PostgreSQL sorts and merges a multirange's ranges as it reads them in.

**Fix.** A multirange whose bounds hold text, at any depth, comes with a statement that fails unless each collation in it has the source's
encoding, locale and version. Only the tables that use the type are then closed, and `check` reports it. A single range is never reordered:
it is refused, which already closed its table. Generated columns compare versions of collations too. Another locale does not refuse the
replica, since readers' own comparisons and sorts are theirs to choose, and `check` warns of it.

**Cost.** Such tables are closed on a replica with another locale or version of the collation. A multirange's entry in the catalog has a
statement.

**Test.** `LocaleTest.aMultirangeOfTextClosesItsTableIfItsBoundsWouldSortDifferently`
