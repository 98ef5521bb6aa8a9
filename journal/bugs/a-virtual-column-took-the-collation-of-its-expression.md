# A virtual column took the collation of its expression

Fixed. Wrong answer.

**Found by.** A tester of clients.

**How it showed.** With `sorted text COLLATE "und-x-icu"` and `short text GENERATED ALWAYS AS (left(sorted, 3))`, the replica sorted and compared `short` by ICU,
and the source by the default collation. A condition counted half as many rows.

**Cause.** The view cast the expression to the column's type, whose text names a collation only if that is not the type's own. A cast keeps its input's.

**Fix.** A `name` gets `COLLATE "C"`. Other strings, and arrays of them, pass through a `cstring` if the expression or the table has anything that could bring another collation.
`COLLATE "default"` would not do: on a head it names [a copy](a-head-lost-the-implicit-casts-of-a-condition.md), which conflicts with other columns' collations.

**Cost.** A condition on such a column is tested on the head, and uses no index on its expression. Such a column of an array type raises 22P02 under `array_nulls = off`. Not measured.

**Test.** `VirtualColumnsTest.aVirtualColumnHasItsDeclaredCollation`
