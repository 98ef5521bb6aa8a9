# Reading the definitions from outside

## The problem
A promotion needs the source's defaults, constraints, views, functions and grants, also when the source is gone. The event trigger used to print all of them
into the WAL at every DDL command. That is work in proportion to the whole schema inside a user's transaction, and it was a large part of a schema load
that wrote 731 MB of WAL in place of 9.

## The choice
Capture polls a fingerprint of the system catalogs from its own connection, and reads the definitions when the fingerprint changes. Each copy stores every such *reading* with two LSNs:
where the reading ended, and the last poll at which the fingerprint was still unchanged. A planned promotion reads the fenced source directly, and needs none of this.

**The DDL of the source's last moments can be lost.** That matters beyond a missing view, because promotion marks constraints as valid without a scan.
If `DROP NOT NULL` and a null value both came after the last reading, promotion would mark a false constraint as valid, and the planner would give wrong answers.

| Option, when the final LSN is above the last poll | Against |
|---|---|
| Scan before opening the tables | After a real disaster under load that is always so. Recovery would take time in proportion to the rows |
| Take the absence of a schema-change message as proof | The trigger is not meant to report every change to a constraint |
| Mark the constraints valid, and check afterwards | Wrong answers are possible until the check has run |
| **Enforce at once as `NOT VALID`, and validate after opening** | Some more steps for each table |

Keys and partition bounds are still marked valid without a scan if the replica's own catalog has not changed since the last poll, because any change to them changes that catalog.

**Not blocking the source.** `pg_get_viewdef` and similar functions keep their share locks until the transaction ends, so one query for everything would hold up DDL for
as long as it runs. Views, rules, policies and parsed functions are therefore printed by one short query each. For tables that are locked exclusively, the previous
reading is kept, and no lock is waited for beyond 10 ms. `pg_class` is hashed by content, since `TRUNCATE` replaces its rows.

A commit is in the WAL before it is visible. So a poll proves nothing while any table is locked exclusively.

## Measured
PostgreSQL 15; 2,000 tables of 8 columns, 500 views and 500 functions; 3 cores of a busy machine; ten runs each.

| | |
|---|---|
| The fingerprint | 38 to 83 ms |
| The main query | 353 to 570 ms, for 6.2 MB |

Taken every half second, that fingerprint would permanently have cost the source a tenth of a core. So the pause between polls is 40 times the duration of the last one, between 0.5 and 5 s.

Beside the polling, four sessions ran 4,867 statements in 40 s, four in five of them DDL, on 100 tables and their views with `lock_timeout = 100ms`. None failed.

## Reading when the DDL is decoded
With polling alone, a `REVOKE` could be 5 s old and still unread, and the report read the same whether or not there had been one. Now the event trigger writes a short message
for every DDL command. When capture decodes its commit, it reads the definitions at once, and tells the copies the LSN of the first commit that their reading lacks.

| Option | Against |
|---|---|
| Hold back the consistent LSN until the reading is stored | A reading shows the catalogs now, and not at that LSN, and a locked table would hold up all others |
| Send each such commit through the queues as a schema change | Every `GRANT` would be a barrier on all channels |
| Take the absence of a message as proof | `REASSIGN OWNED` and a disabled trigger write none |
| **Use the message to read sooner, and to prove that something is missing** | A window remains, so a test that needs proven definitions still has to wait for them |

The message also narrows a gap in the proof. A `GRANT` takes no exclusive lock, so a poll between its commit record and its becoming visible found the catalogs "unchanged".
A decoded commit now counts as unread until a poll has begun after its transaction ended.

The first version took any message with Tidemark's prefix for DDL. Its test still passed with the trigger's message removed, because the schema comparison writes such
messages too. Those would have been reported as missing DDL.

## Since then
[Each command's commit carries the definitions that it has changed](definitions-with-the-commit.md), and the message and the early reading of the last section are gone. The polling stays as the base of those reports, and for DDL that fires no trigger.
