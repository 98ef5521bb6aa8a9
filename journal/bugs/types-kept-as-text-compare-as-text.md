# Types that are kept as text compare and sort as text

Open. Wrong answer.

**How it showed.** `ORDER BY` of a `regclass` column sorts by OID on the source, and by name on the replica. The same goes for a base type
outside any extension, a table's row type, and a range with an operator class of its own. The values themselves are right.

**Cause.** No replica can have these types, so they are `text` or a domain over it.

**What was tried.** Extensions' types now close their tables. Doing that here would end all support for `regclass` and `regtype`, whose
values are right. A substitute without operators would turn such queries into errors, but needs a base type, which only a superuser can
create, and keys need an order.

**How to avoid it.** Cast such a column to `text` in conditions and sorts, on both servers. `check` and the status name the columns.

**Test.** `kept_as_text_sorts_as_text` in `it/known-issues/values.py`
