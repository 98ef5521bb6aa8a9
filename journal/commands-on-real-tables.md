# The commands on real tables

`verify`, `export`, `replan`, `promote` and `switchover` were written for the layout `versions`, and refused on [real tables](two-layouts.md). Each now asks `SiteLayout` for what differs.
The list of refused operations is gone. Only cut-offs and pins remain refused, since they need old versions of rows.

## `verify` needs both sides at one LSN

On `versions`, a reader picks its LSN. Real tables show only the ends of batches, and the source's snapshot can be had only at an LSN that the source picks.

| Option | Verdict |
|---|---|
| Take the replica's snapshot, then bring the source to its LSN | PostgreSQL cannot read the past |
| Pause, take the source's snapshot, resume up to its LSN | A killed command leaves the site paused, and the pause is an operator's own switch |
| **Ask the gate to end a batch at that LSN, on a lease** | Chosen. The limit is one more bound in `CommitLimit`, and lapses after 3 s |

The snapshot's LSN is known only once the slot has been made, and by then the site may be past it. So the command first holds the site at a lower bound, the source's position now.
Making a slot waits for the transactions that are open. Meanwhile the command moves the bound up, so a long transaction on the source does not make the site stand still.

`export` needs no particular LSN, so it takes one snapshot and shares it among its sessions. `replan` only needed its refusal removed.
The check of indexes evaluates users' expressions, so it runs in the sandbox.

## A promotion in place

There is one planner for both layouts. It leaves out what `SiteLayout.present` reports, and what the follower has carried exactly. So whatever the replica lacks is made by the steps that `versions` uses, and a table that is held back in a new way needs no new code.

- **The last definitions are followed first** (`FencedServer`), by the follower's own code. Otherwise the planner would need to know every way in which a replica can be behind.
- **The access method is changed in the catalog.** The extension's method stores heap pages, so `pg_class.relam` and its row in `pg_depend` are all that differs. `ALTER TABLE SET ACCESS METHOD` would rewrite.
- **Grants are there from the start.** On `versions` a step that fails withholds the grants that rely on it. Here they have to be taken away: `withhold_unprotected` and `withhold_carried`.
- **A site that waits for a closed table cannot go back** to before the closing, as `versions` can. It passes the closing only when the operator has named the table in `--without-table`, since that empties the table. [Its rows are copied first](a-new-users-trial-of-real-tables.md#keeping-the-rows-of-a-table-that-is-left-out).

Wrong guesses:

- *What is present is proven.* The replica marks checks and foreign keys as valid on the source's word, which after a disaster may be old. An independent test showed a broken one that stayed valid. They are now marked `NOT VALID`, and scanned after the tables open. A unique index that is present is still trusted.
- *The guards can end last, when the tables open.* They refuse code that runs as a table's owner, and `CREATE PUBLICATION`. They now end in the first stage, inside the one transaction of the conversion, so no session sees the tables unguarded before they are closed to writes by other means.
- *Equal rights are equal in `pg_dump`.* An ACL that lists the default rights is dumped otherwise than none. Such ACLs become NULL again.
- *Sequences can be set at any time.* Their survey reads the tables as Tidemark, so it comes before the owners and policies change.

## The former source as a site of real tables

| Option | Verdict |
|---|---|
| Leave the old source's objects, and teach the follower that they are its own | Its catalog would have to be filled from a database that differs in unknown ways: a second follower |
| Make empty tables as any sync does, and swap their files with the old ones | Needs C, and equal physical columns, which dropped columns break |
| **Strip the old source as for `versions`, make empty tables, and let each old table take the place of one** | Chosen. `Adoption` is the only part that differs by layout |

An adopted table keeps its files and each index that matches. A check that is marked valid in the catalog spares the scans for `NOT NULL` and partition bounds; the source has kept both true of those very rows.
Other sites of real tables keep their tables, and only learn the new primary's OIDs. A family whose columns differ on the new primary is resynced, as with generated columns between 17 and 18.

If the old source's server has not loaded the library, it becomes a site of `versions`. Refusing would take the drill from everyone whose source is a managed server. `Direction.layouts` remembers it.

`COPY table TO` passes by rules and policies, so a sealed table gave its last rows. `extension/seal.c` refuses it with 40001, on either layout, wherever the library is loaded.

## A sync that resumes

A first sync copies ranges of pages, each in a transaction of its own. `versions` marks each row with its piece; real tables have no such column.
The piece's transaction id is recorded instead, and `xmin` says which rows it wrote. A piece in which the source has since changed a row is deleted by that, and copied again.

## Dumps

A restore wrote to guarded tables, and was refused. The guards now let a superuser through while the database is being restored, which ends with the dump's last step, the refresh of one materialized view. The dump's transaction IDs are another server's, so they are replaced when the site opens.

## Measured

These are single runs on a machine of 32 cores with a load average of 110 to 150, most on ten of its cores. **They do not show whether the goals are met:** 3 s for a promotion and 2 s for a switchover. A promotion amid the batch was not timed.

| 500 tables | Without writes, at first | With the definitions worked out in the rehearsal |
|---|--:|--:|
| `promote`, PostgreSQL 15, an idle source, each table with a serial key, a check, a default and an index | 6.9 s | 2.8 s |
| `scenario switchover --size full --variant drill --layout tables`, over, at 1,000 and then 300 transactions a second | 18.7 s | 7.9 s |

The server's log showed that 2.8 s of the 6.9 were one thread of the command, which turned the definitions into wanted objects. The two columns had different loads, so only that share is known well.
Of the 7.9 s, 5.5 were the step *start stream*, which was not profiled. Both switchovers kept all 508 tables in place, and `verify` found the same rows.
Neither went on to the way back: the scenario's reader knew a replica only by its views, and so waited for good.

With that mended, the small drill went over and back: none of 27,433 commits was missing, and each table kept its file. **It failed its promise that no sequence value comes twice.**
One of its clients stays with one server, turns off read-only and calls `nextval`, which real tables [allow](an-independent-test-of-the-sources-objects.md#what-it-found). That is the likely cause; no run without that client has confirmed it.
So the scenario refused `--layout tables` until `nextval` did; [the stop has been shortened since](a-short-stop-on-real-tables.md). These runs had that refusal taken out, and the library loaded on both servers.

## The known bugs of the other layout

44 cases that had once shown a loss or a wrong failover on `versions` were run on real tables, before those had the source's owners and constraints. 43 pass; one of them only in a second run, since its node had been told to stop in the first, by nothing in the case.
The other is [open on both layouts](bugs/waiting-for-an-lsn-from-before-an-offset-times-out.md).

## Details that the manual leaves out

### Commands

| Command | On real tables |
|---|---|
| `verify` | Has the gate end a batch at the LSN of the source's snapshot, so it needs `--config` or `--data-dir` unless the source is idle. The site stands still for that moment, and never longer than 3 s |
| `export` | Holds one snapshot to its end, so vacuum keeps dead rows that long. It fails if the source alters or empties a table that it has yet to read |
| `promote` | Stops applying, sets the sequences, and makes what was held back. Tables, views and routines stay the objects that they are, and no table is rewritten. The promoted database needs no library, but the command does |
| `switchover` | The old source becomes a site of real tables in place. If its server lacks the library it gets the layout `versions`, the command says so, and the way back restores the site's own |

A promotion differs in these cases:

| Case | On real tables |
|---|---|
| The site waits for a closed table, and the source is lost | It cannot go back, so it applies past the closing only once `--without-table` names each such table. Their last whole rows are copied first |
| A table is being resynced on request, and the source is lost | It has its rows from before, with all changes since |
| The site is being filled anew | It has no former state, and cannot be promoted until the sync ends |
| The source is lost, and the definitions lack some of its DDL | Unique indexes other than the key are built again, before their table takes writes |
| The replica has a partitioned table only by inheritance | The parent is made anew. Your own views on it raise 42P01 until you create them again |
