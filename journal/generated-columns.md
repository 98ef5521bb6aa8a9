# Generated columns

## Stored values before PostgreSQL 18
Users' functions, which this section lets the replica compute, [are now refused](bugs/a-function-changed-under-a-new-generated-column.md),
and built-in ones [must be listed](bugs/a-generated-column-differed-for-good.md).

`pgoutput` sends no generated values, so the replica computes them. Three things made its values differ from the source's, unnoticed:
a replaced function, a function that is declared `IMMUTABLE` but is not, and `ALTER COLUMN ... TYPE`, which converts the stored values
(`0.3` becomes `0.300`, where the expression gives `0.333`).

Existing rows are now checked on the source whenever the table is synced. New rows are right if both servers compute the same function. Only a parsed
body can show that, so any other user-defined function closes the table. Refusing all of them would have been less code, but would leave users no simple fix.

At first only `RETURN expression` counted. That closed the commonest cases, wrappers around `unaccent` and `array_to_string`, in any form: they exist
because those functions are `STABLE`. The stored tree also left out three things, each of which gave a wrong answer on 15: the cast to the result type
(`RETURNS text RETURN $1` of a `timestamptz`), the parameters' defaults, and a use of the locale inside a function that takes no text.

| Option | Verdict |
|---|---|
| Trust `IMMUTABLE` when both definitions are equal | A function that reads a table or a setting gives wrong values, unnoticed |
| Let the operator vouch for a function | The same risk, moved to the operator |
| Parse the body on the source | It needs DDL inside users' transactions |
| **Parse it on the replica, into a temporary function with the cast written out** | Chosen. One rule judges all three forms |

A body in a string is parsed anew by each session that writes, so it is held to types that no setting affects, and to names that have one meaning.
The source checks stored values before any replica has judged the function, so its owner now counts among those who have code in the table.
PL/pgSQL with variables or branches, and a function that calls another of the user's, still close the table.

An overload of a name in such a body was first left to the catalog comparison. But a transaction that creates the overload, writes a row and drops it again
leaves nothing to compare: the source stored `mine`, the replica computed `c`, and the table stayed open. So the event trigger now looks for the name of each new function, aggregate
or operator in the bodies of generated columns' functions, and closes their tables with that commit.
On 15, `CREATE FUNCTION` takes 1.5 ms, and 4 ms if 5,000 column defaults call a function. A first version that went column by column took 33 ms there.
The trigger cannot see a column that is not yet committed. Covering that would take a barrier for every `CREATE FUNCTION`, and was not built.

A wrong guess: the first advice was `UPDATE t SET g = DEFAULT`. On 15 the table stayed closed after it. Assigning an input column to itself works.

Four tables of 15's regression suite stay closed. `gtest_normal_child` and `gtest_normal_child2`, and so their parent, can be given any value by an
`UPDATE` of the parent, which the WAL leaves out. `gtest_tableoid` computes from an OID of the source, also on 19.

## Virtual columns without a key
They close 26 tables of 19's regression suite, counting parents. Each way to publish such a table was tried on 19:

| Way | Result |
|---|---|
| `REPLICA IDENTITY DEFAULT` | `UPDATE` fails: no replica identity |
| `FULL` | `UPDATE` fails: the identity must not contain unpublished generated columns |
| `FULL` and a column list | `UPDATE` fails: the list does not cover the identity |
| `FULL`, published through a partition root | As for `FULL` |
| A publication of inserts and truncations only | Nothing fails, but an `UPDATE` and a `DELETE` gave no message at all, so the replica could not even close the table |
| A unique index on `NOT NULL` columns as the identity | The user's `ALTER COLUMN ... DROP NOT NULL` then fails |

What remains is a trigger of Tidemark's on the user's table, which would run inside every `UPDATE` and `DELETE`. That was not built: on the source,
Tidemark observes. So these tables stay closed until they get a key. Decoding the physical WAL would need no publication.

## `SET EXPRESSION` of a virtual column
PostgreSQL refuses this command for a published table, so the table is unpublished when the command starts, and that used to cost a resync. Now it is published again
when the same command ends. The exclusive lock keeps other sessions out, and the transaction's own counters of written rows prove that no function
in the command wrote to the table. Without that proof, or with `track_counts` off, the table is resynced.

## The exact rules

The manual has the main cases. These are the finer ones.

| The expression uses | The replica computes it |
|---|---|
| Arithmetic, rounding, comparisons, casts, most functions of text, bytes, JSON, arrays, ranges and dates, `AT TIME ZONE 'UTC'` | On any release |
| The bytes of text, as `md5` and `decode` do, or `jsonb` as text | With the source's encoding |
| Sorting, case and regular expressions, as in `lower(name)` | With the source's encoding, and its locale and version of that collation |
| `^`, `power`, `exp`, `ln` and `log` of `numeric`; SQL/JSON and JSON paths; parts of an interval; `age` of `timestamp`; `normalize` | On the source's major release |
| `to_tsvector` with a built-in configuration | With the source's locale and definition of that configuration, on the source's major release, or between 16 and 17. In the locale `C` also among 15 to 17, and with `simple` on any |
| A function or operator of yours or of an extension; a text search configuration of your own | Never |
| A `float`, `bytea` or geometric value as text, `quote_ident`, XML, `age` of `timestamptz`, SQL/JSON that returns a date, a timestamp or an interval, a path with `time_tz()`: they follow the writer's settings | Never |
| `^`, `exp`, `ln` or trigonometry of `float`, and other time zones than UTC: they follow the system's libraries | Never |
| `tableoid`, a constant of `regclass` or another OID alias type, or a value that is kept as text | Never |

- Versions of a collation are compared when a table is created, altered or resynced, and the replica's again with each write of a stored
  generated column, and after each restart. The source's are compared again after each restart of it, before a commit is passed on. If Tidemark is a superuser on both servers, their
  files of stop words have to be the same too, and any write of one on the source closes the table within seconds, until the sessions from before it have ended. `C.UTF-8` and the stemmers [have no version](bugs/a-generated-column-outlives-what-proved-it.md).
