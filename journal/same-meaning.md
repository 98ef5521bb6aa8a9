# A carried definition means what it does on the source

## The problem
A definition that parses on the replica [could still mean something else](bugs/a-carried-definition-can-mean-something-else.md). The first fix denied those whose text had a doubtful word. It missed a value that came through an array or a function's result,
and it read every definition's text at each DDL commit. The aim now is that each way to another meaning is closed where PostgreSQL takes it.

## The options

| Option | |
|---|---|
| More words, and their closure over the types | Dynamic SQL has no words |
| Deny every body in a string while the source has a checked domain | Sound, but pagila has one, and would lose its routines |
| Carry checks, casts and operators as they are | A check would run with Tidemark's rights at each write, and a cast from an enum to text would change what Tidemark writes |
| **Carry them through a wrapper; compare what is parsed; give a missing name a stub** | Built. The others were dropped on paper |

| Way to another meaning | What closes it |
|---|---|
| A domain's check | It is there, `NOT VALID`, behind a test that the planner folds to true in Tidemark's sessions. It is taken away while a column of a user's type is added, which would otherwise rewrite the table |
| A cast or an operator | It is there. The wrapper's body is a string, so it needs no order of creation, and fails if its function is missing |
| A parsed definition binds to something else | The names of the functions and operators in its `pg_depend` must be the source's |
| A body in a string finds a namesake | A stub has the missing name, with the same inputs |
| A handler catches an error that only the replica raises | Each `EXCEPTION` clause gets a first handler that raises those again |
| What only a superuser can create, and Tidemark cannot safely | No body in a string is carried until an operator has created it |
| A role's settings | They are carried, for the replica's database |
| `pg_has_role()` | Calls lead to a function that answers from the source's memberships |
| A membership revoked only on the source | That role's grants go to its rightful members instead. The denial is PostgreSQL's own, and costs a reader nothing |

Memberships are not changed, since they belong to the whole server, and that may also be the source's.

## What this found besides
- `JOIN ... USING` and `NULLIF` print no schema for their `=`. On `citext`, the carried view compared as `text`. It is now made with that schema in the path.
- `WHEN OTHERS` caught the guard's 40001, and the function answered as if the source had failed. A standby ends the session in that case, for the same reason.
- A view that is older than a cast prints like one that uses it.

## What it does not cover
- `postgres_fdw` runs a domain's checks on each value that it reads. So a head gets only those that every stored value passes, and otherwise denies.
- Roles change with no LSN. They are looked at eight times a second; at first that was with each reading, up to 6 s apart.
- A built-in text search configuration that a superuser has altered is not compared.
- Dynamic SQL that puts `pg_has_role` or a `DO` block together from pieces is taken for a reader's own query.
- Calls are compared by name, without their arguments' types, since renaming a type does not print its functions' callers again.
