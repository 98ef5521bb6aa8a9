# Roles come before the commits that follow them

A change of roles fires no event trigger, and can be made in any database of the server. Capture polled every 125 ms, and wrote to each copy by itself.
So a former member read [later commits](bugs/changes-of-roles-arrive-after-later-commits.md), for as long as [that link was cut](bugs/a-copy-that-capture-cannot-reach-keeps-old-memberships.md),
and a head [took old roles back](bugs/a-head-takes-old-roles-from-a-copy-that-was-down.md).

## What holds now

1. The look that commits wait for has the roles' fingerprint, in the same round trip. The physical decoder asks for a look when a commit invalidates a shared catalog's cache, or roles' settings.
2. Capture numbers a changed set and writes it to ZooKeeper, before the look lets any commit go (`RoleRecorder`). The poll stays, for an idle source.
3. The next report of watermarks carries the set to the gate. A new gate reads it from ZooKeeper (`StoredRoles`), and [again until capture has reached it](bugs/a-new-gate-could-publish-ahead-of-the-roles.md).
4. The session that publishes stores the set first (`RoleDelivery`). If it differs, the next LSN is published together with the grants and settings that go by it.

Roles are thus never behind the LSN. They can be ahead of it, as before: a site that lags or is paused gets a revocation at once.

## Options

None was measured.

| Option | Outcome |
|---|---|
| Publish only up to the last poll | It adds 125 ms to every commit's lag |
| The roles as an early commit in the stream, as for sequences | Each new role would be a barrier on all channels. A paused site would get no revocation, and a copy that is rebuilt from a snapshot above that commit would miss it |
| Only a mark in the stream, and the roles by capture's link | A cut link or a lost source would stop the site |
| The source's LSN or snapshot as the version | A failover can take either back, and the server would then refuse the true roles |
| Only the version in the report, and the gate reads ZooKeeper | Built first. After a failover, the gate would have waited for its ZooKeeper session |
| **ZooKeeper and the gate** | The link that publishes is the link that delivers |

## What it costs

- Each look scans `pg_roles`, `pg_auth_members` and `pg_db_role_setting`.
- Capture cannot pass a change of roles without ZooKeeper, as it cannot pass DDL. Each of its attempts writes the roles once.
- A server publishes nothing while it makes the grants for changed roles.

## What went wrong

`roles.sql` asked `pg_has_role()`, which goes by a cache. A commit is visible just before its invalidations are sent, so a reading at that moment could have the new fingerprint and the old memberships, and would be kept.
That is from reading PostgreSQL's code. A look comes at just that moment, so the query now goes by the catalog's rows alone.

## Owners

They go the same way, as [ranges of OIDs](bugs/a-former-owner-reads-later-commits.md). They grant nothing early: a server only refuses a role that has lost what it still owns there.
