# A user's object on the replica answered for a new table of that name

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** The source created or renamed a table to a name that a user's table or view had on the replica. Readers got that object's rows.

**Cause.** Tidemark closed the table, and left the name to the user's object.

**Fix.** `claim_name()` renames such a relation to `displaced_OID_name`, in the transaction that creates the view. If Tidemark's role may not, the
server stays below that commit, and the status names what to rename. [Types and indexes](a-users-table-answers-for-a-closed-one.md) followed later.

**Cost.** A user's table can change its name, though it keeps its rows, grants and dependents. Where Tidemark's role is no superuser, a role that may
create in a replicated schema can hold the site up by taking a name early.

**Test.** `UsersObjectsTest.aTableGivesWayToOneOfTheSource` and `oneThatTidemarkMayNotRenameHoldsTheReplicaBeforeThatCommit`
