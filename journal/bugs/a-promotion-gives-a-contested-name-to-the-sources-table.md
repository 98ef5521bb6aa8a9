# After a promotion, an ordinary role's table answered under an administrator's name

Fixed. Security.

**Found by.** An independent test of [the fix for such names](a-sources-user-can-take-a-name-on-the-replica.md).

**How it showed.** The replica refused the name, since its administrator's table had had it. After a promotion, the administrator's function read the ordinary role's rows under it.

**Cause.** The refusal is in the table's view, which a promotion replaces by the table. A view of the source's was made under such a name too.

**Fix.** `ContestedNames`. A planned promotion refuses before it stops the source. After a loss, the step that makes such a table or view fails while the administrator's relation has its `displaced_` name. The rest is promoted, and running the command again makes it.

**Cost.** After a loss, that table and its family wait for the operator.

**Test.** `UsersCodeTest.theNameOfAnAdministratorsTableIsNotGivenAway`.
