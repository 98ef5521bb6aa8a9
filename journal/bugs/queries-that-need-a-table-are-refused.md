# Some queries that need a real table are refused

Open. Stop.

**Found by.** A tester of clients. The refusal of a virtual column comes from [a fix](a-parent-showed-its-members-virtual-values.md).

**How it showed.** `SELECT id, name, count(*) FROM a GROUP BY id`, with `id` the primary key, fails with 42803. `tableoid` and `ctid` fail with 42703, and `TABLESAMPLE` with 0A000.
On a head, a reader with `xmloption = document` gets 2200M for an `xml` value that is no document.
A virtual column fails with 0A000 through a parent, also in `SELECT *`, if a partition or child has another expression for it. `verify` then cannot check the parent, and exits with 1.
None of them gives a wrong answer.

**Cause.** A table is a view on the replica, and a view has no primary key, system columns or pages. A head parses a shard's answer under the reader's settings.
A parent's own expression is not proven to give the source's result on the replica, so it is not computed.

**What was tried.** No change was made. The parser raises the first three before anything of Tidemark's runs, so they need tables in the place of views, or code in the server.
A column named `tableoid` would show in `SELECT *`. A head's guard could set `xmloption`, but that would change how the reader's own text is parsed.

**How to avoid it.** Name all the columns in `GROUP BY`. Read a partition under its own name, and sample with `WHERE random() < 0.01`. Leave `xmloption` at `content` on a head.
Give a parent and its members the same expression, or write it out in the query.

**Cost.** None.

**Test.** `group_by_a_primary_key`, `tableoid_names_the_partition`, `tablesample_reads_a_table`, `parent_computes_its_own_virtual_column` and `xml_content_is_read_under_xmloption_document` in `it/known-issues/values.py`
