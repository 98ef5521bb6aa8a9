# A replica user's function ran with Tidemark's rights

Fixed. Security.

**Found by.** The review of the code at format 6.

**How it showed.** A role with `CREATE` on a schema of the replica made the function that an index or a generated column of the source
names, and became a superuser when Tidemark built the index or wrote a row.

**Cause.** The source's text was run against whatever had its names on the replica. Operators and domains were the same hole: even parsing
`'{1}'::d[]` runs the check of the domain `d`. So were the `=` of a key, the view that `verify` reads, and a head's foreign server, whose
owner would have been sent the password.

**Fix.** `TrustedNames` takes the functions, operators and types from the text, and `require-trusted.sql` looks them up before the text is
parsed. Each object of such a name, and all that it is built from, must belong to a role with Tidemark's rights. So must the schema of a
function or operator, and no other role may create there, since it could add an overload after the check. Otherwise the index is left out,
or the table is closed, and the message names the object and the role. `verify` reads only Tidemark's views, and a head refuses another
role's server.

**Cost.** An index that calls a function outside `pg_catalog` is left out if an ordinary role owns that function or its schema on the
replica, or may create in that schema. The database's owner owns `public`. One more statement for each index or table that names something
outside `pg_catalog`.

**Test.** `ReplicaUsersCodeTest`
