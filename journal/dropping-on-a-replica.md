# Dropping things on a replica

## The problem
Users may keep their own tables on a replica, and give their columns the source's types. Tidemark removed its own objects with `CASCADE` in sixteen places,
and only two of them first checked whether a user's table would be dropped too. `UsersOwnDataTest` showed what one promotion then destroyed: a column with the row type
of a closed table, a column with an enum from a commit that the promotion undid, a materialized view of `tidemark.progress`, a view on a closed table, and a user's
view that merely had the name of one.

## The choice
| Option | Against |
|---|---|
| The same check before each `CASCADE` | The next `CASCADE` that someone writes would lack it |
| `RESTRICT` everywhere | A schema can then be dropped only by listing its members in the order of their dependencies |
| **One function, `safe_drop`, that has the only `CASCADE`** | It walks `pg_depend` for each drop |

`SafeDropTest` fails if `CASCADE` appears anywhere else. Callers that can do without the drop check first, and keep the object if a user's data depends on it. A new type is no longer dropped when its commit
is undone, but set aside like any other. A table's view is dropped with `RESTRICT`, and set aside if that fails.

Checking first leaves a race: the drop may wait for a lock, and the session that holds it may commit a new dependent object. PostgreSQL locks each relation or function that it drops
or alters. So if the drop has taken a lock that the check did not foresee, it is rolled back and the check is repeated.

## Left as it was
A user's domain or composite type that no table, view or function uses is dropped with the retired type that it rests on. It holds no data.
