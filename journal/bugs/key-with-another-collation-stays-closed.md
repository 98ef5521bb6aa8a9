# A table whose key's index had another collation than its column stayed closed

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** The source's key told `a` from `A`, and the column did not. The table closed, and every resync failed. So did an index with
`text_pattern_ops` on a `citext` column.

**Cause.** The replica's unique index takes the column's collation and the default operator class.

**Fix.** An index is no key if it overrides a nondeterministic collation, or if its operator class has another equality than the default one
(`has-own-equality.sql`). An index that only sorts differently stays a key.

**Cost.** Such a table is keyless, and gets `REPLICA IDENTITY FULL`. One with a virtual column cannot, and still closes when two such values meet.

**Test.** `SchemaTrackingTest.aKeyThatTellsApartWhatItsColumnDoesNotIsNotReliedOn`.
