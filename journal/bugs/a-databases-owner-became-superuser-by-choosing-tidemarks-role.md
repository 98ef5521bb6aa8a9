# A database's owner became a superuser by choosing Tidemark's role

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The owner ran `ALTER DATABASE ... SET role` to itself, and made a schema named like that of `tidemark grants`.
`destroy`, connected as a superuser, called the function there, which ran `SET ROLE NONE`.

**Cause.** Tidemark calls a function only if its owner is a member of the current role. The owner had made itself the current
role.

**Fix.** Every session, on any server, goes back to its own user, unless the role comes from the URI's `options` or from a setting
of that user.

**Cost.** A `role` that is set for a whole database no longer applies to Tidemark.

**Test.** `SourceEscalationTest.theDatabasesOwnerCannotChooseTidemarksRole`.
