# Values that print a name

`regclass`, the other `reg*` types and `aclitem` store an OID. `pgoutput` and `COPY` give the name, so the replica has text that goes stale without any
change to the row. With two tables swapping names and a `regclass` key, the source had `north|2, south|3` and the replica `north|1, south|3`,
and the table stayed open. `SchemaTrackingTest` has that case.

| Option | Why not |
|---|---|
| Store the OID, and a table of names on the replica | Only binary decoding gives the OID, and that is for all columns or none |
| Let the trigger search the tables for the OID | It would lock and read users' tables inside their DDL, and miss rows that commit later |
| Keep every object's name in the catalog, to tell a rename from another `ALTER` | The catalog would grow with all indexes, functions and views |
| **Close the tables whose values name that kind of object** | Chosen. It resyncs some tables needlessly, but never for a `CREATE` or an ordinary `ALTER TABLE` |

The trigger reports the kinds of object that a command dropped or altered. Capture adds a barrier at the commit only if some table has values that name that kind,
so other sources get no barrier. For tables and schemas, Tidemark's catalog knows the former name, and only a real rename counts.

**Changes that fire no event trigger** are found by periodically comparing a hash of the names of each kind of object in use. The hash covers the OIDs up to the highest one that was seen last, so that a
new object does not change it. A change that the trigger saw discards the hash, or the table would be resynced twice, and the start of the resync records a new one.
After the OID counter has wrapped around, a `CREATE` does change the hash, and costs a resync.

Columns that name roles [are now unsupported](bugs/a-value-showed-a-roles-old-name.md). Before, that left one likely case: a role that is created, written into a row and renamed between two comparisons. Closing at every `CREATE ROLE` would
cover it, but some sites create roles all day. So the comparison searches the role columns for the new roles' names.

**`regconfig` and `regdictionary` keep their types,** although a value that names a user's own configuration then closes its table. As text they would open
that table, but `to_tsvector(language, body)` takes no text as its first argument. Queries, indexes and generated columns that use it with a built-in configuration work now, and would fail.

[data.md](../docs/reference/data.md#values-that-name-an-object) lists what can still be stale.

## The exact rules

The manual has the main cases. These are the finer ones.

| On the source | A table with a `regclass` column |
|---|---|
| Any `CREATE`; `ALTER TABLE` on a replicated table that keeps its name; anything on functions, roles or temporary tables | Stays open |
| Dropping or renaming a relation; renaming a schema or a constraint; any `ALTER` of a view, index, sequence, type or table that is not replicated | Closes with that commit |
| Changes that are not reported to the event trigger: an index that `REINDEX CONCURRENTLY` or `ALTER TABLE` replaces or renames | Closes at the next catalog comparison |

A table also closes if it gets such a column in a transaction that is open while another renames or drops something.
A `regconfig` or `regdictionary` value that names a configuration or dictionary of your own keeps its table closed until the replica has one of that name.
These two types are not kept as text, because a query, an index or a generated column that has `to_tsvector(language, body)` needs the real type.

Roles and databases fire no event trigger, so a column of `regrole`, `aclitem` or `regdatabase`, at any depth, makes its table
unsupported. Temporary objects and TOAST tables fire none either: a value that names one closes its table until
the value is changed, or the object is gone and the source prints its OID.

In one case **the table stays open with a stale name** until it is resynced: an object's creation and its removal, or a rename and
its reversal, fall between two comparisons, and neither fires a trigger, as with the indexes of `REINDEX CONCURRENTLY`.
