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

## The exact rules for a user's views on row versions

The manual has the main cases. These are the finer ones.

Privileges on a table's view survive every change. So do your own views, materialized views and functions on it, and they never hold up the replica.
- A renamed schema gets the old one's `USAGE`, unless you have made the new one, or it has grants or objects of yours.
- When a column is added or renamed, or the table is resynced with the same columns, nothing changes for them.
- When a column is dropped or gets another type, the table gets a new view. Yours stay on the former one, in the schema `tidemark_retired_views`,
  which passes the other columns through. A query that needs the changed column fails with 42703: create that view again.
- When the table is dropped, they fail with 42P01. Until the drop is published, the table's own name gives 40001. So does the
  old name of a renamed table, and a table that has lost or renamed a column. `GRANT`, `REVOKE` and DDL that uses such a name raise 40001 too, if Tidemark's role is a superuser.

Your own tables may use the source's types and collations. When the source changes or drops one, your columns keep the old one,
which moves to a schema `tidemark_retired_…`, also through `resync --all` and a promotion. Once nothing of yours needs it, it is
dropped after a later schema change.

Tidemark never drops a table, column, view, materialized view or function of yours, nor a default, constraint, index or policy of
your tables. What they depend on stays. If it cannot, as when you have built directly on `tidemark_data`, `resync --all` or the
promotion stops with SQLSTATE 2BP01 and names your object. The one exception is a type of yours that nothing uses: it is dropped
together with the retired type that it was made from.
