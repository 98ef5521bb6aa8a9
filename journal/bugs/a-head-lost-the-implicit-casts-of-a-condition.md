# Through a head, a condition lost its implicit casts, and a sort its `COLLATE "default"`

Fixed. Wrong answer.

**Found by.** A tester of clients.

**How it showed.** With no fault, a head counted 0 rows where the source counted hundreds: for a `varchar` column compared with a `char(8)` value, for a function that divides
two `int` columns as `numeric`, and for a cast to a domain that rounds. `ORDER BY owner COLLATE "default"` sorted by the column's own collation.

**Cause.** `postgres_fdw` prints none of these, so the shard read the text as another expression: an integer division, or a comparison in which trailing blanks count.

**Fix.** It sends nothing that is not built in. So in a head's database the casts, and the collation `"default"`, are copies of the built-in ones (`unsent-coercions.sql`).
A cast of a constant is folded beforehand, so look-ups are still sent. [Two ways around it were closed later](a-head-can-still-lose-an-implicit-cast.md).

**Cost.** A condition, join key or aggregate with a cast of a column is computed on the head, which fetches the rows for it, also under `fan_out` and on a promoted head. Not measured.
A head's `pg_catalog` has some 130 functions and a collation of Tidemark's, which stay. No index there can use an operator class of `char(n)` for `varchar` or `text`.
On a promoted head, [a change with a cast goes row by row](a-promoted-head-changes-rows-one-by-one.md): its condition can lock every row, and a deferrable key can give 23505.
A table's or subquery's column with `COLLATE "default"` conflicts with a column that has another collation (42P22), where the source lets that one win.

**Test.** `ForeignScansTest.aCastOrCollationThatWouldNotBePrintedIsNotLost`
