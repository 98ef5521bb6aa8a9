# A promotion changed some details of the schema without saying so

Fixed. Status.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The database that PostgreSQL 15's regression suite leaves was promoted, and its dump compared with the source's. Inherited columns had become the children's own, so a parent's `DROP COLUMN` left them there.
TOAST options, the column options of materialized views and the persistence of identity sequences were missing. The report named none of these, nor that a domain's NOT NULL is a check and that tables keep `REPLICA IDENTITY FULL`.

**Cause.** The reading of the definitions lacked them.

**Fix.** The first four are made, and the others noted, as are columns that stay `text`. Marking a column as only inherited takes a superuser; otherwise it is listed.

**Cost.** None.

**Test.** `DefinitionsTest.theRarerDetailsOfADumpAreMadeOrReported`
