# Generated columns

## Stored values before PostgreSQL 18
`pgoutput` sends no generated values, so the replica computes them. Three things made its values differ from the source's, unnoticed:
a replaced function, a function that is declared `IMMUTABLE` but is not, and `ALTER COLUMN ... TYPE`, which converts the stored values
(`0.3` becomes `0.300`, where the expression gives `0.333`).

Existing rows are now checked on the source whenever the table is synced. New rows are right if both servers compute the same function. Only a parsed
SQL body can show that, so any other user-defined function closes the table. That includes PL/pgSQL functions that are truly immutable, which worked before.
Refusing all user-defined functions would have been less code, but would leave users no fix as simple as rewriting the function with `RETURN`.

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
