# Prepared statements when a type is replaced

**The problem.** A prepared statement keeps the types that were inferred for its parameters. A closed table has stand-ins for types that the server lacks, and an altered type is made anew. A statement from before then
[failed for good](bugs/prepared-statement-fails-after-a-type-is-replaced.md) or [answered wrongly](bugs/concatenation-prepared-on-a-stand-in-is-wrong.md).

| Option | Outcome |
|---|---|
| A better stand-in | [A script](experiments/attempts/concatenation-prepared-on-a-stand-in-is-wrong.sql) tried eight. `text` and `name` compare wrongly later, and `bytea` concatenates wrongly. An array, an enum and `refcursor` turn 40001 into an error that no client retries. A base type of our own would do, but does nothing for a replaced enum |
| Alter the type in place | Would relabel the rows that are kept of earlier LSNs |
| End only the sessions that have read the view | Adds work to every read, and misses a statement that has not run yet |
| Have the view end an older session | XX000 and 42883 are raised before any function of the view runs |
| End all readers' sessions | **Chosen.** It costs reports on other tables, at a change that already costs a resync |

Every view that is replaced goes through `set_view_aside()`, placeholders too, so that one place notes its columns' types. A deferred trigger compares them with the successor's at the commit. Ending the sessions where the view is made
would have been wrong: a copy tries a closed table every few seconds and rolls back, and each try would have ended them all.

The rule is that a column gets another type which is not built in. A stand-in only ever stands for such a type, and a change among built-in types does to a statement what it does on the source.

**What was to go, and stays.** The plan was to delete the choice of stand-ins (`StandInTypes`), and use `text` throughout. A role that is no superuser is still allowed on request, and cannot end every session: there `citext = text`
would be wrong again. An extension's own type also keeps `tags -> 'a'` at 40001. And stored catalogs are worked out again from their reports, so another choice would not match the storage of an upgraded copy.
