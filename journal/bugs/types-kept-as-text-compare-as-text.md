# Types that were kept as text compared and sorted as text, unasked

Fixed. Wrong answer.

**Found by.** Known at format 6.

**How it showed.** `ORDER BY` of a `regclass` column sorts by OID on the source, and by name on the replica. The same goes for a base type
outside any extension, a table's row type, and a range with an operator class of its own. The values themselves are right, but a constant has to be
spelled as they are: `'public.ant'`, not `'ant'`.

**Cause.** No replica can have these types, so they are `text` or a domain over it.

**What was tried.** Extensions' types now close their tables. Doing that here would end all support for `regclass` and `regtype`, whose
values are right. So the views were made to show such a column as a base type with `=` and hashing, but no order ([the patch](../experiments/attempts/types-kept-as-text-compare-as-text.patch)). `ORDER BY` then failed with 42883, as wanted. But so did queries that are right today, `count(DISTINCT t)` and
`ORDER BY id, t`, and `PARTITION BY t` with 0A000. A look-up by such a key scanned the table, `t = 'ant'` still found nothing, and only a superuser
can create the type. It was not kept. The right order needs the source's OIDs or its C functions, and the replica has neither.

**Fix.** [Such a type is refused](../accepting-differences.md): its table is unsupported until the operator accepts the type.

**Cost.** An installation with such a column needs one line in its file before it is upgraded.

**Test.** `AcceptTest.aTableWithAnInexactTypeRefusesReadersUntilThatTypeIsAccepted`
