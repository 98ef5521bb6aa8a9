# A promotion enforced a foreign key whose triggers were disabled, and did not say so

Fixed. Status.

**Found by.** A tester of the operator's tools.

**How it showed.** After `ALTER TABLE ... DISABLE TRIGGER ALL` on the source, the promoted table refused rows that the source had taken.

**Cause.** The definitions leave out internal triggers, and so their state.

**Fix.** The disabling is listed as left out, before the command asks and in the report. The key is still enforced.

**Cost.** None.

**Test.** `NamesakesTest.aForeignKeyThatTheSourceDoesNotEnforceIsListed`
