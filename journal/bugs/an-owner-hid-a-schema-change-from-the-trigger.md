# A table's owner hid a schema change from the trigger

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** The owner worked out the version that a partition would have after a rewrite, and put it into the setting
`reported`. Until the next comparison, the replica showed the old values beside new rows. A value that was no JSON made the
trigger close the table, and skip its replica identity.

**Cause.** `not-yet-reported.sql` believed a setting that anyone can write.

**Fix.** Each entry is a digest under a key that comes from the signing secret and the transaction's id. The setting is compared
and never parsed, so garbage matches nothing. A user can still put back an entry of the same transaction. That helps only if the
version recurs, as it does when an index is made and dropped, so the digest of a table without a key also covers the number of
indexes that the transaction has dropped.

**Cost.** A long transaction that drops indexes describes the keyless tables that it has locked again after each. The installed
SQL changed.

**Test.** `HostileDdlTest.aVersionThatWasWorkedOutBeforehandHidesNoRewrite`, `anEarlierValueOfTheSettingHidesNoDroppedKey`,
`garbageInTheSettingsChangesNothing`.
