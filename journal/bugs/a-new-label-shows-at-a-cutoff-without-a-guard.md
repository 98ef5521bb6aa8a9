# A change that has no guard shows in a query that reads no table

Open. Wrong answer.

**Found by.** The work on [changed types](a-changed-type-changes-a-cutoffs-answers.md), of which this is the remainder.

**How it shows.** The source adds an attribute to a composite type. At an earlier cut-off, `SELECT json_populate_record(NULL::pair, '{}')` has it. A domain's dropped check [is guarded](a-domain-had-lost-its-check-at-a-cutoff.md), but not on a head. [The functions that give an enum's labels are guarded](enum-functions-gave-todays-labels-at-a-cutoff.md), but not `pg_enum`, nor with `plain-role`. By reading, so it is for [all else that only the tables refuse](../../docs/reading/cutoffs.md#changed-definitions), such as a replaced aggregate, if the session has [confirmed the cut-off](a-query-of-no-table-ran-a-new-aggregate-at-a-cutoff.md) before the change, and for a replaced type that no column uses.
Beside a table, a changed type shows to the reader's own dynamic SQL that puts a name together, and a new label to `enum_last` in an older snapshot of the present.

**Cause.** The replica has only today's types, and no guard can go into any but a domain. The statement runs none of Tidemark's code.

**What was tried.** [The source's dynamic SQL is guarded](dynamic-sql-saw-a-new-label-at-a-cutoff.md). The first two of these were run in plain SQL on PostgreSQL 18.

| Attempt | Outcome |
|---|---|
| Replace `pg_catalog.enum_last` with a guard | It is accepted, and never called: PostgreSQL finds a built-in function by its OID. One in SQL is inlined, which has since fixed the labels. |
| An overload for the one type, in `pg_catalog` | It refuses the query. But it keeps the type from being dropped, views would bind to it, and it does nothing for `pg_enum`, a domain or an aggregate. Not built |
| `tidemark.consistent_lsn()` refuses | Built for the changes that refuse every table anyway. For a label it would close the books after an everyday migration, and it cannot see the later query. A pin has made the call before the change |
| The same for any changed composite type | Built (`refuse_the_confirmation` in [the attempt](../experiments/attempts/default-path.py)). A new session is refused, but then for every table too. A session that had confirmed the cut-off still got the new attribute. Not kept |
| That call puts guards of these names first on the search path | It would change `current_schema` and what reports restore, and a qualified name gets past it. Not built |

**How to avoid it.** Run such a query on an export.

**Test.** `query_of_no_table_sees_a_new_attribute_at_a_cutoff` in `it/known-issues/cutoffs.py`
