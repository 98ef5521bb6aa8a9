# Unrelated `CREATE TYPE`s kept a resync or first sync from ending

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** While enums were created more often than a table with a type of one's own took to copy, the copy started again each time.

**Cause.** Its stamp covered every enum and composite of the database.

**Fix.** `storage-stamp.sql` covers only the types that the table's columns are made of. That now includes the row types of tables.

**Cost.** None.

**Test.** `NeighboursTest.onlyItsOwnTypesChangeATablesStamp`
