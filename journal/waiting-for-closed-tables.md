# A site that waits for closed tables

Waiting has since become [the default](waiting-by-default.md), and some closed tables no longer hold a site.

## The problem
When a table is closed, the consistent LSN advances without it. If the source is lost at that time, the site has no usable data for that table. A disaster-recovery
site may prefer to stay at the last LSN at which every table was complete (the last *whole* LSN). But the rows of the table's resync come through the same queues as everything else,
and with a replication factor of one the table opens only after every site has applied them.

## Options
These were reasoned through; nothing was measured.

| Option | Why not |
|---|---|
| Stop applying before the commit that closes the table, until the table is open | Deadlocks: a table larger than `queue.cap` never fits in the queues, and with a replication factor of one the opening waits for this site. It also misses a table that is closed by a failure on the replica, which cannot be foreseen |
| Apply everything, and only hold back the published LSN | Correct, but applying the closing commit sets the table's storage aside, so the table refuses readers for the whole wait. For a table that cannot be replicated as it stands, that can be days |
| The same, with the old views left on the old storage | Thought at first to need two versions of every view. [Added later](#readable-for-the-whole-wait) |
| **Hold back the published LSN, and postpone applying for as long as that costs nothing** | Chosen |

## The choice
Correctness rests on one rule: a waiting site publishes the last whole LSN (`Catalog.lastWhole`) at or below the LSN that it has applied. A head already publishes less than its copies hold.
A single-server replica now can too: `publish.sql` records how far it has durably applied, and `reveal.sql` moves the LSN that readers see, at the price of a
second commit. Trimming the queues, confirming the slot and in-step mode all use what is durably applied, so the wait blocks none of them.
Old row versions and replaced storage are kept until their LSN is published, so a promotion can always go back to the last whole LSN.

Apply is postponed only for the readers' sake, so that needs no durable state. Capture names the closing commit in its reports, and the gate lets the site apply up to
just before it. Capture lifts that limit when it sends the first rows of a resync, or when the queues are half full. Waiting until they are full would throttle the other sites.

A restarted server must prove that it has all that was published, normally by publishing up to the gate. A waiting site never gets there. But it has published nothing beyond the last whole LSN, so reaching
that LSN is proof enough. That holds only for tables that the source has closed, and [from when the site began to wait](bugs/waiting-site-opened-below-what-readers-had-seen.md).

## Readable for the whole wait
Apply resumes when the first rows of the resync arrive, and at first the closed table then refused readers for as long as the resync took. So a site that was set
to keep every table complete did so for a promotion, but not for its readers.

The fix needs no second version of a view. A view refers to its tables and columns by OID, and a schema change destroys nothing before its LSN is published. So a waiting site
simply leaves its views alone until a transaction ends with every table open (`ViewDeferral`), and then recreates them once, for the latest catalog.

This brings the opposite risk: an old view is wrong at any later LSN, and would raise no error. Only a site whose wait setting is turned off can publish such an LSN. So the deferral is recorded in a row on the copy.
While that row exists, `publish.sql` does nothing for a gate that is not set to wait, and such a gate first has the views recreated.

PostgreSQL refuses to change the type of a column that a view uses, so such a table still refuses readers until the wait ends. All views are finally recreated in one transaction,
so the deferral also ends early when that transaction would take too many locks.

A black-box fault test read a waiting site under random DDL, resyncs and kills. None of 4,731 reads on a single server was wrong, nor any of 2,284 on two shards whose copies also got old and empty disks.
No read was refused because of a closed table. Reads are still refused from the end of a wait until the new LSN is published, which took up to 8 s while a channel was stalled.

## Under load
We made one run of 100 s on a single server and one on two shards, in in-step mode, with 4 MB of queue and about 350 transactions a second. A table of 30,000 rows was rewritten
again and again, and the replicator or the replica was killed during 13 of the 22 resyncs. None of 2,021 reads was wrong or went backward, and no LSN was published
while the table was closed. At the end the source was stopped in the middle of a resync, and both promotions ended at the last whole LSN.
Most reads of the rewritten table were refused on shards, and over half on the single server, since it was being resynced nearly all the time.

## What `/readyz` and `wait` do
`/readyz` fails while a table is closed, since a load balancer cannot know which tables a reader wants; `closed=allow` opts out. `wait` still returns at its LSN,
and names the closed tables: otherwise one table that cannot be replicated would hang every script that waits for a different one. `--whole` waits for the closed tables too.
