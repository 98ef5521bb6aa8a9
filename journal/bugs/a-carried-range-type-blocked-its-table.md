# A range type that was carried by mistake kept its first table closed

Fixed. Stop.

**Found by.** The fuzzer, with the seeds 7300026 and 8100005.

**How it showed.** A site waited for good with `type "t6" already exists`, when a table first used a range type.

**Cause.** A range type is made only for a table that needs it. The carried definitions recognized one by its name in its statement. But a range and its multirange are one object with two names,
and where the multirange's was taken, as after a rename or for a very long name, the range was carried under that. It then did not make way for the table's.

**Fix.** The statement alone says whether a type is a range. It costs nothing.

**Test.** `ObjectDefinitionTest.aRangeIsNotCarriedUnderItsMultirangesName`.
