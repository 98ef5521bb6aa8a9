# A function changed under a new generated column, and its values stayed wrong

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** Before 18, one transaction added a generated column that calls a user's function, while another overloaded a name in that
function and dropped it again. The source stored `mine`, and the replica computed `c`. A function that was replaced on the replica was never
noticed either.

**Cause.** The event trigger cannot see a column that is not committed, and nothing watches the replica's functions. So equal definitions at
one moment prove nothing.

**Fix.** A generated column that the replica would compute with a function or operator that is not built in makes its table unsupported.
That holds for extensions' functions too, whose libraries cannot be compared. `own-functions.sql`, `string-expression.sql` and half of
`report-objects.sql` are gone, and the trigger does nothing for `CREATE FUNCTION`.

**Cost.** Such tables are closed until the expression is written with built-in functions, or the column becomes an ordinary one. From a
source on 18 or later they are replicated as before, since the WAL has the values.

**Test.** `GeneratedColumnsTest.aUsersFunctionClosesItsTableThoughTheReplicaHasTheSame`,
`SchemaTrackingTest.aUsersFunctionInAGeneratedColumnClosesItsTableUnlessTheWalHasTheValues`
