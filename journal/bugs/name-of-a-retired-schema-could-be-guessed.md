# Another role could take the name of the schema that a schema change was about to need

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** By reading: a role with `CREATE` on the replica's database makes schemas `tidemark_retired_LSN_N_OID` for the LSNs to come. The change that needs one of them fails on the replica, and its table closes.

**Cause.** The name followed from the LSN and the table.

**Fix.** It has a random part.

**Cost.** None.

**Test.** `RetiredObjectsTest`
