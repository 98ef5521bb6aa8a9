# After a promotion, look-ups missed rows that lay outside their partition's bound

Fixed. Wrong answer.

**Found by.** The review of the code at format 6.

**How it showed.** With hash partitions of an enum, 7 of 12 look-ups found nothing. So did one in range partitions of text under another
locale. A check on text was marked as valid though a row broke it.

**Cause.** Bounds and checks were marked as valid unseen, because the source had checked them. But an enum hashes by OID, and texts compare
by locale.

**Fix.** The definitions say how portable each key and check is, and have the source's locale. Where that is no proof (`RowProofs`),
attaching scans the partition, a head scans it through its foreign tables, and a check is validated after the table has opened. A parent
that fails is left out and listed. A planned promotion makes the same scan before it stops the source, and refuses.

**Cost.** Such partitions are scanned while the database is closed, and once before. A planned promotion of a table that is hashed by an
enum is refused until its partitions are detached.

**Test.** `PartitionKeysTest.underAnotherLocaleRowsAreCheckedAndAPlannedPromotionRefusesBeforehand`,
`PartitionKeysTest.aParentThatCannotBeMadeIsListedAndItsPartitionsTakeWrites`
