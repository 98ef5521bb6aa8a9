# After REASSIGN OWNED, the former owner reads later commits for some seconds

Fixed. Security.

**Found by.** An independent check of the limits that the project's notes admit.

**How it showed.** The former owner read hidden rows of later commits for up to 4.3 s. A role that got a renamed owner's name had as long.

**Cause.** Neither fires an event trigger. Owners are part of the definitions, so they arrive with the next reading, and rows do not wait for that. A copy that capture cannot reach gets no reading.

**Fix.** [The roles](../roles-before-commits.md), which come before any later commit, now say who owns the tables and schemas that were altered last, and what each owner has held longest (`owners.sql`).
A look that has scanned the catalogs reads that again. Where a server's definitions give one of those to another role, that role and its members get 40001 until the two agree (`former-owners.sql`).
A role that keeps something from before the change is not refused: that was `ALTER ... OWNER TO`, which comes with its commit. Nor is a member of the new owner.
At first a table that was dropped between two of another owner's passed for that one's, and a paused site refused its owner, as an independent test found. So each range has its size.
That test also gave a table back after a `REASSIGN OWNED` in a savepoint, and its lower transaction number passed for an earlier commit. So what counts is when the server first heard of each.
Capture remembers nothing, so this also covers what happened while it was down.

**What was designed, and not built.**
- Each role's oldest object alone. That shows that a role has lost all, but not whether those were dropped. A paused site would refuse the owner of a table that was dropped by mistake.
- Comparing with what the last look saw. That misses a role which gains and loses its tables while capture is down.
- Closing the tables, as for other DDL without a trigger. `REASSIGN OWNED` would then resync a whole database.
- Publishing nothing until the next reading. A source that is lost then would keep commits from readers for good.
- A barrier from the physical decoder, which leaves logical decoding as it is.

**Cost.** The former owner gets 40001 for up to 6 s. On a site that lags or is paused it gets that early, and so does a role that gives its oldest table away by `ALTER TABLE`.
Each look after DDL joins `pg_class`, `pg_type` and `pg_depend` once more, and a rename or a change of a schema writes the roles to ZooKeeper. None of that was measured.
The ranges are the 500 latest. Views and routines [came later](a-reassigned-view-showed-its-former-owners-rows.md).

**Test.** `ChangedRolesTest.aFormerOwnerReadsNoLaterCommit` and the three after it, also on a head.
