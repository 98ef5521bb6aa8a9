# A temporary type hid a table's rewrite and its drop

Fixed. Wrong answer.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A table was made `OF` a temporary type. `ALTER TYPE ... CASCADE` then rounded its values, and the session's end dropped it. The replica showed the old
rows through both, until the next comparison.

**Cause.** The trigger passes over commands on temporary objects, and a session drops those without an event. Only a column's own type was checked for being temporary.

**Fix.** `is-on-temporary.sql` follows all that a table, its parents, its partition key, its generated columns and their types depend on. A table that reaches a temporary schema is unsupported.
[One way is left](a-type-can-come-to-rest-on-a-temporary-object.md).

**Cost.** Such tables are closed, and `check` refuses them. In a session that has made a temporary object, the trigger always takes its slower description. Descriptions have the flag `ON_TEMPORARY`.

**Test.** `HostileDdlTest.aTableThatWouldGoWithATemporaryObjectIsClosed`
