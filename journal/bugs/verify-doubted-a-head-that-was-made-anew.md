# `verify` doubted a head that had been made anew

Fixed. Status.

**Found by.** The promise check.

**How it showed.** After one of two heads had returned empty, `verify` ended as `incomplete` for good: the heads had "different definitions" of every table that had not been altered since.

**Cause.** A view refuses snapshots from before the LSN at which its head made it, and has that LSN in its text. `verify` compared the texts.

**Fix.** The comparison leaves that LSN out, unless it is the one that marks a closed table.

**Cost.** None.

**Test.** `VerifyTest.aSpareHeadIsComparedByItsDefinitions`
