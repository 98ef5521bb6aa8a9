# Row security and column grants: deny, until they are carried

**The problem.** The documented recipe for a reader grants every view. A role that the source limits by a policy, or to some columns, then read everything, also after a promotion
([the bug](bugs/row-security-and-column-grants-were-dropped.md)). Carrying policies means running users' expressions on the replica, which is a feature of its own. Until then the table is denied.

**Who is denied.** Each relation has up to two `ReadLimit`s, each with the names of the roles that it exempts. It is an allow-list: a role that exists only on the replica has no rights at all on the source, so it is denied.
Attributes and memberships are the replica's, which gives the operator a way to let a role in. On the source a parent's policy does not bind a query of its partition, nor the reverse. But there the reader lacks the other grant,
and here the recipe gives it both. So a limit holds for every name under which the same rows can be read.

| Where the check lives | Outcome |
|---|---|
| In the view, only if the table has a limit | **Chosen.** Other tables' views are byte for byte the same. A change takes the way of any schema change, so heads, waiting sites and old snapshots need nothing new. It takes the view's lock, though `GRANT` on the source takes none |
| A table of limits that every view consults | No lock, but one more look-up in each read of every table. Not built |
| Revoking the replica's grants | The next `GRANT ... ON ALL TABLES` undoes it, and a user's view passes its owner's rights on. Not built |
| Closing the table | Denies the exempt roles too, and would hold a waiting site. Not built |

The check is called twice: by the planner, so that `EXPLAIN` and `WHERE false` are refused too, and as the plan runs, since another role can run a kept plan. It goes by `current_user`, so a user's view on top lends no rights.

**How a change gets there.** Row security and owners change by `ALTER TABLE`, whose description now has the limits. `GRANT` names no object to an event trigger and locks none. Describing its tables in full would take locks that the
statement did not, and a concurrent `ALTER TABLE` would close them. So it has a small report of its own, `LimitsChanged`, for the tables with column grants whose catalog rows the transaction wrote.
Two such transactions need not see each other. A report therefore always adds its limits, and lifts only those whose origin its snapshot saw (`ReadLimitsDraft`).

**What comes a second later,** by the comparison of the catalogs: the `REVOKE` of a table's last column grant, which only lifts; `REASSIGN OWNED` and DDL with the triggers off, which no trigger sees; two concurrent
statements that limit a role only together; and the limits that an upgraded installation already had, once its backlog is applied. A renamed role takes up to ten minutes.

**A wrong guess.** The limits were first to be worked out from the parents whenever a view is made. But a head keeps a dropped table until the drop is published, without its entry in the catalog, and would have made its view anew
without the check. So the catalog stores the limits in force, and `keepingDropped` keeps them.

**The storage.** A member of `pg_read_all_data` needs no grant, and at first read `tidemark_data` past the denial. Only row security binds it, so the storage of a table with row security has a policy with the views' own check,
and its view on a shard has that check too (`StoragePolicy`). Row security on all storage would have been simpler, but would break every dump by such a role. Under a policy a look-up by a `numeric` key
[scans the table](bugs/a-reader-can-have-its-condition-tested-first.md), so the views' owner has `BYPASSRLS`. Row security with no policy would then do, but would show empty tables if that role lost the attribute, as in a restore.

**Since then** the policies [are carried](carried-definitions.md), and the limits say which tables need a filter and who is exempt.

**Not covered.** A partition that is replicated without its parent has only its own limits, as on the source.

## The exact rules with row versions

The manual has the main cases. These are the finer ones.

These roles are exempt, and read the whole table if the replica grants it:

| On the source | Exempt |
|---|---|
| Row security | A role with `BYPASSRLS` on the replica, unless its namesake has lost that. Unless it is forced, also the members of a role that has the name of the source's owner |
| Column grants | The members of a role whose name has `SELECT` on the whole table on the source, and of `pg_read_all_data` |
| Either | Superusers, and roles with Tidemark's rights |

- For a role that the source has too, only the memberships that it has there count.
- The view of a table with row security is a security barrier, so no function of a reader's sees a hidden row. A join therefore does not probe its indexes; write a `LATERAL` subquery for that.
- The source's views read the table as their owner, as they do there. They give 42501 if that owner has to obey a policy that reads another table, and to a member of `pg_read_all_data` who is not exempt.
- Your own views go by `current_user`, whoever owns them. On a head, `fan_out` admits only exempt roles.
- A `SECURITY DEFINER` function shows what its owner sees to whoever may call it, also by a grant of the replica's. If policies apply to that owner, the replica needs an ordinary role of its name.
- The first policy or column grant is a schema change for that table's readers. When changes take effect.
- While any table has row security, a member of `pg_read_all_data` reads neither its storage nor the changes that are staged in `tidemark_data`. So a `pg_dump` of the replica needs `BYPASSRLS`, as on the source.
  If one transaction creates a table, fills it and then enables row security, the storage is without that policy until the replica has come to that command.
- A promotion gives such a table and its views the source's policies and grants, and none of the replica's.
