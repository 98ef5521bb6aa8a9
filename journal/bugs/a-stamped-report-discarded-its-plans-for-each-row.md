# At a cut-off, `consistent_lsn()` in a select list discarded all plans for each row

Fixed. Stall.

**Found by.** An independent test of [the fix for a second visit](a-second-visit-to-a-cutoff-kept-a-plan-of-the-present.md), which caused it.

**How it showed.** 5,000 rows took 8.1 s on a busy machine.

**Cause.** Every call ran `DISCARD PLANS`. That was foreseen, and taken for a small cost.

**Fix.** A further call under the same statement's timestamp does not. The exceptions are a routine's statement that is only that call, and text that may have changed the setting in between.

**Test.** `TodaysDefinitionsTest.atACutoff`
