# A frozen gate held a site's only head for a minute

Fixed. Stall.

**Found by.** The review of the code at format 6.

**How it showed.** The gate froze in the middle of a schema change on a site's only head. Its successor published nothing for 60 s and
blamed a copy, and the table's readers hung.

**Cause.** Only `idle_in_transaction_session_timeout` ended the frozen gate's transaction, and with one head that is a minute.

**Fix.** A gate that takes a head over with a newer fencing token terminates the earlier gates' sessions there. The timeout stays: a
shorter one could end a large schema change that is still going on.

**Cost.** None.

**Test.** `LostCopyOrHeadTest.aNewGateEndsASchemaChangeThatItsPredecessorLeftOpenOnTheHead`
