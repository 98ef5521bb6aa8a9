# Upgrades in place

## The problem

Until `c980b8b9` each of the five formats accepted exactly version 5, and there was no code to convert anything. The documents promised that
neighbouring releases could run together, which had never been tried. The number did not even name one format: five tables on a copy had
gained columns since it was set. Only messages and the envelope of a frame had their bytes on record.

The fixes that followed change the source's functions, the views, the catalogs' JSON and several tables, and the planned work on speed
will rewrite the apply functions. Without an upgrade each would have cost every installation a full sync.

## How a database gets the new definitions

Most of what Tidemark stores in a database is code: some 2,000 lines on a copy and 3,000 on the source, and more for each table.

| Option | For | Against |
|---|---|---|
| A numbered SQL file for every change, as is usual | No machinery | Each function would exist twice, and the generated ones once for each table. Every change of SQL needs a step |
| Drop the code and install it again | Simple | Users' views depend on Tidemark's, and those on its functions. On the source it takes the event triggers and the secret with it |
| Write the installation scripts so that they can run twice | No parser | Every statement needs its guard, for ever. Running the source's script again makes a new secret and deselects all tables |
| Record a digest of each statement that has run, and run the others | Exact, also for grants | Format 5 has no such record, so a list for it would have to be shipped. A function that someone has altered is not repaired |
| Install into a scratch schema, and compare the catalogs | Sees changed columns too | Bodies name their schemas. It needs a program between the statements, which the administrator's function on a hosted source cannot have |
| **Derive a second script from the first, statement by statement** | One definition. The result is plain SQL | A small splitter, and rules that an author has to know |

Only the last was built (`Reinstallation`); the others were ruled out by reading. What it cannot derive is a file under `migrations/`, found by
its folder, so that two changes never touch one list. `UpgradeTest` compares the result with a fresh installation, and names each missing step.

Details that were not obvious:

- **The last definition of a function counts.** `secret.sql` defines `secret_digits` twice, first to draw the secret and then to keep it.
- **Two functions are state.** The bodies of `is_selected` and `selects_everything` are the selection of tables.
- **`CREATE OR REPLACE VIEW` waits for every reader,** and every reader uses `tidemark.quarantined`. So a shared view is first made under
  another name and compared.
- **A new signature makes a second function,** and a `GRANT` by name then fails. The old one is renamed, and dropped at the end unless a view still calls it.
- **An upgrade must not repair the source.** An installation that has lost an event trigger may have missed DDL, so it is not upgraded, and counts as lost as before.
  A trigger that was disabled stays so.
- **A view's first LSN is only in its text.** Taking the catalog's LSN instead would close the tables of a site that is behind it, and zero would answer old
  snapshots from the wrong storage. `view-floor.sql` reads it back.
- **A view can be behind its storage,** amid a large schema change or on a site that waits. It is left alone, since showing that change makes it again.

## When it runs

| Option | Against |
|---|---|
| A command, `tidemark upgrade` | One more step to forget, and it would have to wait for every server |
| Everything before the roles start | One copy that is down, or the source, strands the rest. A copy from an old backup needs a restart |
| Each role upgrades what it opens | Some forty places open a copy, under timeouts of a few seconds |
| **An older format counts as a server that is away, and wakes a thread that upgrades it** | A signal that is global to the process |

The last needs no change in the roles, which already wait for a server that is away, and opens no further connection on an ordinary start.
The source is the exception: capture asks for its format on the two connections that rely on it, one query each, since a failover can bring the old functions back.

Rolling upgrades were given up. They need every release to write two formats, and the old workers to run against the new functions. A
restart of all nodes costs seconds, in which a single server goes on answering.

The first transaction on a copy only raises its format and ends the old release's sessions, so no old worker writes under new functions. A table
`tidemark_data.upgrade` then keeps the new workers out and records the progress, and the last transaction drops it.
A data directory gets its number last, after ZooKeeper: a queue node cannot know whether the capture node will refuse, and must not lock the old release out first.

JSON is not converted. It is in ZooKeeper, on every copy, in queued barriers and in the source's WAL, and the last two cannot be rewritten. So old readers are needed
anyway, and with them a conversion gains nothing. A `StateStep` exists for the day that a znode moves.

## The records

Samples of each JSON value were the first idea. A sample shows only the fields that it happens to have, and has to be built by hand from private records. So
`json-5.txt` has the *shape* of every stored record, 495 lines, made by reflection in a build of `c980b8b9`. A line that disappears fails the test until it is
listed, with the reason, in `json-dropped-6.txt`. That shows nothing about a field whose meaning changes, or about an absent one that is read as null. `UpgradeTest` reads
real values for that, but only of the features that it uses.

Format 6 also has `tidemark_data.witnesses` on a head, and the znodes `/demotions`, `/response-times` and `/caught-up`. They start empty, and need no step. Nor do the files and
sequences of [the disks' heartbeats](two-of-three.md), which are made on first use. So the first start after the upgrade still needs all three nodes.

`tidemark.promotion_step` has three more columns in format 6. No upgrade touches a promoted database, so `promote` adds them when it is run there again.

In format 8 the first catalog after the set-up's may be stored as a delta, whose `previous` is 0. Format 7 stored that one whole, which is still read.
A relation whose last read limit was lifted keeps an entry without limits, in a record that format 7 did not have.

The message `OpenSeveral` is new in format 6, and needs no step: a single table is still reopened by `Open`.

## What it costs

One run on four cores of a busy machine, PostgreSQL 18, `tidemark run` with 1,000 tables of one row, and a reader that joins two random tables every 5 ms:

| | |
|---|---|
| The first sync | 50 s |
| A restart of the old release, until a new commit is visible | 11.9 s |
| The same with the upgrade | 14.0 s |
| The copy's upgrade, which runs beside capture's start | 7.7 s |
| Reads meanwhile | 1,591, none refused, the slowest 411 ms |

Each table's view is made again whether or not it has changed, so a long report is ended. Comparing first, as for the shared views, would spare it in a
release that leaves the views alone; that is not built.

A [switchover](switchover.md) adds the znode `/direction`, the file `direction.json`, `Setup.lsnEra` and the table `tidemark.lsn_offset`. Where they are absent there has been none, so format 6 needs no step for them.

In format 8 the znodes `/handovers` and `/declared-indexes` start empty. A head gains the empty table `tidemark_data.attached`.

A [reload](changing-sites.md) adds the znode `/topology` and the file `topology.json`; where they are absent the configuration files count. Three more znodes that begin with `/topology-` only pass messages between nodes and a command.
The record of a site's active head gains `copies`, which the first gate fills in. A retired database gets the table `tidemark_data.retired_site`, and is never upgraded.

## Wrong guesses

- A site that waits was expected to have deferred views whenever a table is closed. It stops *before* that commit, and applies it only once resynced rows arrive.
  The test needs two closed tables, of which one is resynced.
- `check` at first said "All is in order" of a hosted source whose administrator had not yet run the new grants. It now reports what the start would refuse.

## Details that the manual leaves out

### During an upgrade

| Meanwhile | |
|---|---|
| A single server | Answers readers at its last consistent LSN. A query may wait while its table's view is made again. Cut-offs and pins give 40001 until the upgrade has ended |
| From format 5 | A site raises 40001 from its first new LSN until it has applied what the source had written by the upgrade, since the definitions of that stretch are unknown |
| A long report | Is ended after `apply.evict-after` if it holds such a view, as in a schema change |
| A head | May refuse with 40001, as whenever no gate runs |
| The source | Retains its WAL. None of its tables is locked |

A replica with 1,000 tables takes 8 s, on four cores (measured).
Views keep their OIDs, their grants, and whatever users have built on them. They keep `security_barrier` too; other options that were set by hand are reset. The grants on Tidemark's own objects are made again.

### If something is in the way

Before it changes anything, a capture or gate node checks that it would run. Up to then, the old release can simply be started again.

| | What happens |
|---|---|
| The new release refuses the set-up, or lacks the grants of step 3 | It exits with 2, says why, and has changed nothing |
| A capture or gate node of the old release still answers | The new nodes wait, and name it in their logs |
| Another old node is left, or returns | It is refused by ZooKeeper's state, the copies and the other nodes, and its log says so |
| A table's view cannot be replaced, since someone has taken over its schema, say, or renamed its column | It keeps its old definition and goes on answering, and the log names it. Remove the cause, and `tidemark resync` that table |
| A node is killed amid the upgrade | The next start, or another node, resumes it |
| The source, a copy or a head is down | The rest is upgraded, and that server when it returns. What only it could have told is refused only then |
| A copy or the source comes back from a backup of the old format | It is upgraded then |
| The old release has begun to promote a site, or has stopped the source for that | The site is left alone. Finish with the old release's `promote`, and its `destroy` |

On an installation that has not been upgraded yet:

| Command | |
|---|---|
| `check`, `plan`, `grants`, `destroy` | Work, and upgrade nothing |
| `status`, `wait` | Work while no node runs. A gate of the old release is refused |
| `verify`, `resync`, a planned `promote` | Say to start the new release first |
| `promote --source-lost` | Asks, upgrades the site's servers and the stopped nodes on this machine, and promotes |

Prefer the old release's own `promote` if it is at hand: it can make more of the DDL that came after its last reading of the definitions.
If the replica has a partition from that time, this release refuses before it upgrades anything. If only the queues have it, it refuses after the
upgrade and before the fence.

### Formats

`tidemark --version` prints what a release writes and reads.

| Format | What it covers | Read | Written | An older one is |
|---|---|---|---|---|
| `message` | The links between nodes, and from commands to the gate | 8 | 8 | Refused |
| `frame` | What is in the queues, and staged on copies | 5 to 8 | 8 | Read as it is |
| `state` | The values in ZooKeeper; the objects on the source, and their reports in its WAL | 5 to 8 | 8 | Upgraded; reports are read as they are |
| `layout` | Tidemark's tables, functions and views on copies and heads | 5 to 8 | 8 | Upgraded |
| `folder` | A data directory | 5 to 8 | 8 | Upgraded |

Format 5 is that of the first release, commit `c980b8b9`, format 6 that of `c97154d8`, and format 7 that of `04c07c65`. What an earlier build has made cannot be upgraded: `destroy` it with that build, and
sync again. Format 8 is not released yet, so one development build need not open what another has made. A newer format is refused:

```
ERROR: the data directory /var/lib/tidemark/data is from a newer release of Tidemark
DETAIL: The folder format is 9, and this release reads 5 to 8.
HINT: Use that release: an upgrade cannot be undone. See docs/operating/upgrading.md.
```
