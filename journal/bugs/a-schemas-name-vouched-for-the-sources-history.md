# A schema's name vouched for the source's history

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** Found by reading. A role with `CREATE` on the database could make a schema with the name of a later attempt at
the initial sync. An interrupted sync would then keep its rows, even if the source had been restored to before their snapshot.

**Cause.** `hasSlotHistory` took any schema or publication of such a name for Tidemark's.

**Fix.** Only the event triggers of a later attempt count, which no ordinary role can make. A name whose number does not fit an
`int` is not Tidemark's either.

**Cost.** A sync that is interrupted just after an earlier attempt's triggers were dropped copies all rows again.

**Test.** `HostileDdlTest.aSchemaWithTheNameOfALaterAttemptProvesNoHistory`.
