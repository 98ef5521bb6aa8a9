# An index on the replica ran a user's function that a trusted one calls by name

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A superuser's function on the replica had the body `'SELECT public.trap($1)'`, and `trap` was an ordinary role's. Building the
source's index on that function ran `trap` with Tidemark's rights.

**Cause.** PostgreSQL does not record what a body in a string calls.

**Fix.** Under Tidemark's search path, such a body leaves `pg_catalog` only by a qualified name or a path of its own. With either, the index is
left out, unless the function is an extension's. The relations that a function reads must have trusted owners too. A name that the body
puts together as it runs is not found.

**Cost.** More indexes are left out, with a warning. With a body of `RETURN` or `BEGIN ATOMIC` on the replica they are built.

**Test.** `ReplicaUsersCodeTest.inAnIndexOrAGeneratedColumn`
