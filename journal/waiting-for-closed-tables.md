# A site that waits for closed tables

## The problem
When a table is closed, the consistent LSN goes on without it. If the source is lost then, the site has no usable copy of that table. A disaster-recovery
site may prefer to stay at the last LSN at which every table was whole. But the table's new rows come through the same queues as everything else,
and with one copy of the queues the table opens only after every site has taken them.

## Options
These were reasoned through; nothing was measured.

| Option | Why not |
|---|---|
| Stop applying before the closing commit, until the table is open | Deadlocks: a table larger than `queue.cap` never fits, and with one copy of the queues the opening waits for the site. It also misses a failure on the replica, which no one can foresee |
| Apply everything, and only withhold the LSN | Correct, but applying the closing sets the table's storage aside, so it refuses readers for the whole wait. For a table that is unfit, that can be days |
| The same, with the old views left on the old storage | Thought at first to need two versions of every view. [Added later](#readable-for-the-whole-wait) |
| **Withhold the LSN, and put off applying for as long as that costs nothing** | Chosen |

## The choice
Correctness rests on one rule: a waiting site publishes `Catalog.lastWhole` of the LSN that it has applied. A head already publishes less than its copies hold.
A lone server now can too: `publish.sql` records how far it is durably applied, and `reveal.sql` moves the LSN that readers see, at the price of a
second commit. Trimming, releasing WAL and in-step mode go by what is durably applied, so the wait blocks none of them.
Old row versions and retired storage are kept until their LSN is published, so a promotion can always go back to the whole state.

Putting off the apply is only for the readers' sake, and so needs no durable state. Capture names the closing commit in its reports, and the gate clears the site up to
just before it. Capture lifts that when it sends the first rows of a copy, or when the queues are half full. Waiting until they are full would throttle the other sites.

A restarted server must prove that it has all that was published, normally by reaching the gate. A waiting site never does. But it has published nothing beyond the last whole LSN, so reaching
that is the proof. This assumes that the setting was not turned on during the present wait.

## Readable for the whole wait
Putting off the apply ends when the first rows of the new copy arrive, and the closed table then refused readers for as long as the copy took. A site that was chosen
to stay whole was whole only for a promotion.

No second version of a view is needed. A view follows its tables and columns by OID, and a revision destroys nothing before its LSN is published. So a waiting site
simply does not touch its views until a transaction ends with every table open (`ViewDeferral`), and then makes them once, for the latest catalog.

The risk is the reverse one: an old view is wrong at any later LSN, and would not say so. Only a site that stops waiting can publish such an LSN. So the deferral is a row on the copy,
`publish.sql` does nothing for a gate that does not wait while that row exists, and such a gate first has the views made.

PostgreSQL refuses to change the type of a column that a view uses, so such a table still refuses until the jump. The final change of all views is one transaction,
so the deferral also ends when it would take too many locks.

An outside checker read a waiting site under random DDL, copies and kills: none of 4,731 reads on a lone server was wrong, nor of 2,284 on two shards whose copies also got old and empty disks.
No read was refused for a closed table. Refusals remain between the end of a wait and its publication, which lasted up to 8 s while a channel stood still.

## Under load
One run of 100 s on a lone server and one on two shards, in step, with 4 MB of queue and about 350 transactions a second. A table of 30,000 rows was rewritten
again and again, and the replicator or the replica was killed during 13 of the 22 copies. None of 2,021 reads was wrong or went backward, and no LSN was published
while the table was closed. At the end the source was stopped in the middle of a copy, and both promotions ended at the whole state.
Most reads of the rewritten table were refused on shards, and over half on the lone server, since it was being copied nearly all the time.

## What `/readyz` and `wait` do
`/readyz` fails while a table is closed, since a load balancer cannot know which tables a reader wants; `closed=allow` opts out. `wait` still returns at its LSN,
and names the closed tables: one unfit table would otherwise hang every script that waits for another. `--whole` waits for them too.
