# A stranger's schema or application name passed for Tidemark's

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A schema or publication that any role with `CREATE` on the database can make counted as an installation. One with a later attempt's number made a restored source
pass for one that had the first snapshot's history. A number beyond 32 bits threw an exception, and a copied comment held up a first start. A session that only set its
`application_name` counted as the physical decoder, so a promotion could take a clone for the server that is being read.

**Cause.** The names alone were believed.

**Fix.** A schema or publication counts only if its owner may take on Tidemark's role or owns an event trigger. A reader counts only if it is a walsender.
A stranger can [still take the next name](a-stranger-can-take-an-installations-name.md).

**Cost.** None.

**Test.** `HostileDdlTest.aStrangersSchemaOrPublicationIsNoInstallation` and `aStrangersApplicationNameIsNoReader`
