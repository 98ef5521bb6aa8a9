# A generated column that the replica computes differed for good

Fixed. Wrong answer.

**Found by.** A reading of the documents at format 6.

**How it showed.** `(1 + rate) ^ 360` had other digits on 16 than on 15, and `f::text` of a `float8` followed the writer's
`extra_float_digits` on one release. `to_tsvector('english', 'added university')` is `'ad' 'univers'` up to 17, `'add' 'univers'` on 18 and
`'add' 'universiti'` on 19. The table stayed open.

**Cause.** `check-generated.sql` took `IMMUTABLE` to mean the same result everywhere, and looked only for uses of the locale.

**Fix.** It now walks the parse tree, and accepts only listed kinds of nodes, casts and functions (`proven-functions.sql`). Each entry says
what must be the same as on the source: nothing, the encoding, the collation with its version, the release, or the text search configuration
with its stemmers. The source describes those with the column (`expression-basis.sql`). Altering text search on the source closes the tables
whose generated columns name a configuration. The stemmers' sources are the same in 15 to 17. The parser was run on every code point below
U+20000 on 15 to 19: in the locale `C` all five agree, and in `C.UTF-8` only 16 and 17. The list goes by major releases, so a result that a
minor release corrects is not covered.

**Cost.** More tables are closed; [data.md](../../docs/reference/data.md#generated-columns-that-the-replica-computes) has the list. The likeliest is
`to_tsvector` between two major releases. In the catalog, a generated column has `basis` in place of `locale` and `functions`.

**Test.** `GeneratedColumnsTest`
