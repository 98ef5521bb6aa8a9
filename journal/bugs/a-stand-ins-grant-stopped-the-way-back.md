# A grant to a stand-in stopped the way back

Fixed. Stop.

**Found by.** A trial as a new user, in which an ordinary role owned the database.

**How it showed.** The replica got the owner's role only after the first sync. The first switchover worked. The second failed for "a grant on public", after it had opened writes.

**Cause.** Until a view's owner exists on the replica, a role `tidemark_as_…` stands in for it, and gets that owner's grants. A promotion took the carried grants back from every schema but `public`.
So the new primary granted to a role that no other server has.

**Fix.** A promotion's last steps revoke all that stand-ins hold in the database, on schemas, relations, routines and types (`revoke-from-stand-ins.sql`). `DROP OWNED` would do the same, but it also drops and edits policies.

**Cost.** A stand-in that still owns something keeps its grants. So does one in a database that an older release has promoted. The way back then [refuses beforehand](a-promotion-went-ahead-with-what-its-dry-run-refused.md), and names the role.

**Test.** `OrdinaryOwnerTest.aDrillGoesBothWaysIfTheOwnerCameToTheReplicaLate`
