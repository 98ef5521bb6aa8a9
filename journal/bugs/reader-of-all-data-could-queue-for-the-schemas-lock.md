# A member of pg_read_all_data could hold up every call of Tidemark's functions

Fixed. Stall.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The role locked the type `secret_digit` with `pg_get_object_address`, and ran `DROP TYPE` in a second session. Each statement of Tidemark's that calls an installed function then waited behind that.

**Cause.** Those statements [lock an object of the schema](a-stranger-can-replace-a-schema-that-is-dropped-by-hand.md), which was that type. `DROP` asks for its lock before it checks the owner.

**Fix.** They lock the constraint of a domain, for which no command asks for an exclusive lock before that check. The constraint mentions the schema, so `DROP SCHEMA` waits for it before it locks the secret.
[The notes can still be locked](any-role-on-the-source-can-hold-up-capture.md).

**Cost.** One more object on the source, the domain `anchor`.

**Test.** `OwnConnectionLocksTest.aReaderOfAllDataCannotQueueForTheLockThatKeepsTheSchema`
