# `reload --like` took a renamed role's grant from the source for the operator's own

Fixed. Security.

**Found by.** A reading of the merged code; [the merge](../merging-growth.md).

**How it showed.** After a role's rename, its grant from the source was listed among those to copy. At the new site no `REVOKE` on the source would have reached it.

**Cause.** `own-grants.sql` compared grantees by name, where the record of the source's grants goes by OID.

**Fix.** It uses `tidemark_data.grantees()`.

**Test.** `ReloadTest.aSiteTakesThePlaceOfTheFirstAndNoOldFileBringsThatBack`
