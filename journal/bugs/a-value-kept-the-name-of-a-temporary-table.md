# A value kept the name of a temporary table

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** A `regclass` value read `pg_temp_3.staging` on the replica for good, where the source printed an OID once the session had
ended.

**Cause.** Temporary objects and TOAST tables go without an event trigger, and the comparison leaves them out.

**Fix.** Capture looks at the values of the columns that can name an object, and closes the table with the commit that writes such a name. A
sync or resync refuses the table for as long as a row has one.

**Cost.** Such a table is closed until the object is gone, and is then copied again. A value of such a column that is large enough to travel
in fragments causes a resync too. A sync reads a table with such columns twice.

**Test.** `SchemaTrackingTest.aValueThatNamesATemporaryTableClosesItsTableUntilThatIsGone`
