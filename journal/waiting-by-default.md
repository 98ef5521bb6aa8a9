# Sites wait by default

## The problem
By default a site published past a closed table. A source that was lost during the resync of a rewritten table took that table's changes with it, although the consistent LSN had passed them
([the bug](bugs/promotion-leaves-out-a-table-that-the-wal-cannot-restore.md)). [Waiting](waiting-for-closed-tables.md) existed, but was off, and held the site for every closed table: one new table that
cannot be replicated would stop a bank's replica, and so would an operator's `resync`.

## Which closures hold a site

| Option | Why not |
|---|---|
| Every closure | Tried first. Of 73 test classes on schemas, data, reading, monitoring and commands, 25 failed. A table that is unsupported from the first start kept the site from ever answering |
| By the cause alone | `UNSUPPORTED` is the cause both for a new table and for one that had rows a moment ago. So is `NOT_COPIED`, for a wider selection and for `CREATE TABLE AS` |
| No new table holds | A migration that builds a table anew and gives it the old name would leave the site without the name's rows |
| Each site decides from what it has published | A copy decides by itself whether to defer its views. If the gate decided otherwise, it would publish a later LSN over the old views |
| **The closure says so, in the catalog** (`SiteHold`) | Chosen. It follows from the WAL, so capture, the gate and all copies agree |

A table counts as new until its transaction ends, so `CREATE TABLE` and then `ALTER TABLE` in one migration holds nothing. A new table with rows holds the site while it is copied, and lets go when that fails for good.
A new partition of a whole table always holds, since it closes that table.

Copies do not all have one history: one that is rebuilt from the source, or that lost a resync's rows with the queues, keeps a table closed that others have opened. The commit that brings them together again
therefore states the hold, and does not derive it (`SchemaChange.Close.holds`). We had expected that to be enough. The simulation then found that
[the gate's list of catalogs](bugs/gate-forgot-that-a-table-was-closed-beside-a-rebuilt-copy.md) relied on the longer wait beginning where the others had a closed table too.

In the simulation, requested resyncs are a kind of run of their own (`REQUESTS`). At first all kinds had them, which led the recorded seeds past their bugs.

A table that one server cannot create is closed there alone, and the catalog knows nothing of it. It holds no site if the copy has no last whole rows of it. That needs nothing stored. The first version searched the history of catalogs for each such table, in the session that publishes;
ten of them stalled a site on a busy machine. It now reads one catalog for each.
A new table whose *rows* the replica rejects still holds: its resyncs close it at the source for all sites, and another may have had it whole.

## A requested resync

| Option | Why not |
|---|---|
| Hold the site | An operator's repair of one large table would stop all others for hours |
| Go on, and give the table up if the source is lost | It loses published changes, under default settings |
| Load into second storage, while the first goes on answering | The best for readers. Capture would have to send each change twice, with its moved rows; the second storage must be hidden from views, heads, `verify` and promotion, follow each DDL, and be swapped in revertibly. Not built |
| Stage the rows, and apply them as one transaction | The table answers meanwhile, but that transaction holds the site for the length of a load |
| **Go on; the copies keep the table's changes, and a promotion replays them** | Chosen, and it existed already. The table refuses readers meanwhile. When a rewrite or a failure makes the replay doubtful, the site waits from that commit |

So `MissedChanges`, `MissedStretch` and `MissedReplay` stay, though the plan had been to delete them, and now serve only tables that are closed intact. The list of a left-out table's later changes is gone, with the
stream of skipped changes and the kept storage of truncations. Their leftovers on an upgraded copy go with the next sweep, so they need no migration step.

## The promotion
Ending at the last whole LSN loses commits, and ending at the last commit loses tables. Only the operator knows which matter, so `promote` takes neither (`PromotionChoice`).
To know what is missing at the end of the queues, it first lets the site apply past the closing. That publishes nothing. With `--at-last-whole` it skips that, so the choice that is quick stays quick.

## Upgrades
Copies store most catalogs as the change that led to them, and capture and each copy stand at different commits. If the new program judged old changes by the new rules, they would disagree.
So a catalog of format 5 keeps the old rule, that every closure holds, until a commit that the gate writes once (`SchemaChange.GoOn`). That commit also releases the tables which need an operator, if every waiting site
has already published past their closing: none has a whole state to keep, and the upgrade would otherwise stop the replica.

## What else the default brought to light
- [Waiting shards stopped at any replaced type](bugs/waiting-shards-stopped-at-a-replaced-type.md). No schema test had run on them.
- `resync` looked for its table's failure at the published LSN, which never gets there, and `resync --all` waited for that LSN without an end. Both now fail with the table's reason.
- A table that is truncated several times a second never ends its resync, since each truncation starts it over. One that the first sync leaves out therefore holds no site. One that was whole does, until there is a pause of some 300 ms.
- The fuzzer waited for the source's LSN while its own open transaction held up a resync. It now runs on both kinds of site.

## What it costs
A rewrite of a million rows held the site for 9.3 s, in one run on two cores. A single server that waits publishes an LSN in one commit and reveals it in a second, also while no table is closed.
That second commit has not been measured. It could be saved whenever no catalog and no quarantine lies between the two LSNs.

## The promise check
One pass of `single` on the new default, on four cores of an overloaded machine and with three times the usual time limits: 37 faults, 745 DDL statements and 30,156 reads, of which none was wrong.
It broke two promises that have entries of their own: a server with an old or empty disk denied a table, and an index build waited for `verify`.
