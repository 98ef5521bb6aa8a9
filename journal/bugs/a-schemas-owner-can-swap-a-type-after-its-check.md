# A schema's owner on the replica can swap a type after it has been checked

Open. Security.

**How it showed.** By reading; it was not run. An ordinary role that owns a replicated schema on the replica, or the database and so
`public`, can drop one of the source's types and make a domain of that name. If that falls between Tidemark's check of the type's owner and
its next statement, the domain's check runs with Tidemark's rights. The view that `verify` reads can be swapped in the same way.

**Cause.** `require-trusted.sql` demands a trusted owner of the schema only for functions and operators.

**What was tried.** A swap at any other moment is caught. Demanding it for types too would close every table with an enum or a domain
wherever an ordinary role owns the replica's database; that was not built.

**How to avoid it.** Let Tidemark's role or a superuser own the replica's database and its replicated schemas.

**Test.** None yet. `ReplicaUsersCodeTest` shows the swaps that are caught.
