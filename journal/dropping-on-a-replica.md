# Dropping things on a replica

## The problem
Users may keep their own tables on a replica, and give their columns the source's types. Tidemark removed its own objects with `CASCADE` in sixteen places,
and two of them first asked whether a user's table would go too. `UsersOwnDataTest` showed what one promotion then destroyed: a column with the row type
of a closed table, a column with an enum from a commit that was taken back, a materialized view of `tidemark.progress`, a view on a closed table, and a user's
view that merely had the name of one.

## The choice
| Option | Against |
|---|---|
| The same question before each `CASCADE` | The next one that is written would lack it |
| `RESTRICT` everywhere | A schema can then be dropped only by listing its members in the order of their dependencies |
| **One function, `safe_drop`, that has the only `CASCADE`** | It walks `pg_depend` for each drop |

`SafeDropTest` fails if the word turns up anywhere else. Callers that can do without the drop ask first, and keep the object. A new type is no longer dropped when its commit
is taken back, but retired like any other. A table's view is dropped with `RESTRICT`, and set aside if that fails.

Asking first leaves a gap: the drop may wait for a lock, and the session that holds it may commit a new dependent. PostgreSQL locks each relation that it drops
or alters. So if the drop has taken a lock that the walk did not foresee, it is rolled back and the question is asked again.

## Left as it was
A user's domain or composite type that no table, view or function uses is dropped with the retired type that it rests on. It holds no data.
