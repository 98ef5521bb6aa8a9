# A replica user's function ran with Tidemark's rights

Fixed. Security.

**How it showed.** A role with `CREATE` on a schema of the replica made the function that an index or a generated column of the source
names, and became a superuser when Tidemark built the index or wrote a row.

**Cause.** The source's text was run against whatever had its names on the replica. Operators and domains were the same hole: even parsing
`'{1}'::d[]` runs the check of the domain `d`.

**Fix.** `TrustedNames` takes the functions, operators and types from the text, and `require-trusted.sql` looks them up before the text is
parsed. Each object of such a name, and all that it is built from, must belong to a role with Tidemark's rights, and so must the schema of a
function or operator. Otherwise the index is left out, or the table is closed, and the message names the object and its owner. Column types
are checked in the same way, on heads too.

**Cost.** An index whose function belongs to an ordinary role on the replica is left out. If an ordinary role owns the replica's database,
and so its schema `public`, that holds for all functions there. One more statement for each index or table that names something outside
`pg_catalog`.

**Test.** `ReplicaUsersCodeTest`
