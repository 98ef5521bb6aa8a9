# A concatenation that is prepared on a `bytea` stand-in appends its parameter in hex

Open. Wrong answer.

**Found by.** A tester of [the fix that brought that stand-in](statement-prepared-on-a-stand-in-missed-rows.md).

**How it showed.** A table with a `citext` column was unsupported for a while. Meanwhile a reader prepared `SELECT id FROM users WHERE email || $1 = 'ann@x'`. Once the table was open, the statement found no row, and gave no error.
An unsupported table now keeps its extensions' types. The stand-in is still used while the server lacks the extension or could not create the table, or the source has just moved the extension. The first of these still shows the wrong answer; the others were not run.

**Cause.** `bytea || $1` fixes the parameter as `bytea`. Later `citext || bytea` is valid, as `text || anynonarray`, and appends the parameter as it prints.

**What was tried.** `TypeUpdater` gives an unsupported table every extension's type that the catalog has. That mends the case as it was found.

For a server that lacks the type, [a script](../experiments/attempts/concatenation-prepared-on-a-stand-in-is-wrong.sql) tries eight stand-ins on PostgreSQL 15:

| Stand-in | `email = 'ann'` meanwhile | `email = $1` later | `email \|\| $1` later |
|---|---|---|---|
| `text`, `name` | Valid | **Wrong** | Right |
| `bytea`, or a domain over it | Valid | 42883 | **Wrong** |
| `bytea[]` | 22P02 | 22P02 | Not prepared |
| An enum | 22P02 | 22P02 | Right |
| `refcursor` | 42883 | Not prepared | Right |
| A base type of Tidemark's own, with `=` in `pg_catalog` | Valid | 42883 | Right |

The array, the enum and `refcursor` give no wrong answer here, but turn the 40001 of a plain look-up on a closed table into an error that no client retries.
The base type does all that is needed, and is the fix that is left to try. It was not built into Tidemark: only a superuser can create it, and a promotion would have to remove it.

**Cost.** If the replica lacks the extension of an unsupported table, the status may name that as the reason first.

**How to avoid it.** Write `$1::text`, or prepare the statement again once the table is open.

**Test.** `concatenation_prepared_on_a_stand_in_misses_rows` in `it/known-issues/readers.py`, expected to fail. `StandInsTest.whileItIsUnsupported` for the part that is mended.
