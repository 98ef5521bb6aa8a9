# A sync ran an ordinary role's function that a superuser's calls by name

Fixed. Security.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** A superuser's table had an index whose function, also a superuser's, called another role's by name. The initial sync ran
that one as a superuser.

**Cause.** `table-access.sql` trusted a table by its recorded dependencies, and PostgreSQL records none for a body in a string.

**Fix.** A sync, a resync and `verify` read a table in the sandbox whenever its expressions call a function that is neither written in C nor
part of an extension. A promotion builds such an index as the table's owner, as PostgreSQL always does; that is not changed.

**Cost.** Such tables are read more slowly, as other roles' tables already were. If planning needs a schema or function that is not open to
`PUBLIC`, the table is closed with that error until the sandbox's role may use it.

**Test.** `IndexFunctionsTest.aSuperusersFunctionDoesNotPassTidemarksRightsToOneThatItCallsByName`
