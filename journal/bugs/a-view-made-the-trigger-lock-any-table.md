# A view made the event trigger lock any table for an ordinary role

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A role that could create in one schema held `ACCESS EXCLUSIVE` on a table that it had no right to, for as long as it liked.

**Cause.** Before `SET UNLOGGED`, `SET EXPRESSION` and `DETACH CONCURRENTLY` the trigger locks the table by its name, as the installer. While it waited, the role
gave that name to a `security_invoker` view. `LOCK` goes on to a view's tables.

**Fix.** `lock-for-command.sql` looks at the locks that it got, and gives them back unless all are on the user's own relations.

**Cost.** None. The wait for such a lock is still possible, as it is with PostgreSQL's own `ATTACH PARTITION`.

**Test.** `HostileDdlTest.aViewThatTakesATablesNameLocksNoOtherRolesTable`
