# Changing sites and nodes without a restart

## The problem
A new site, copy or apply node needed an edited file and a restart of every node. In a trial by hand the serving site's LSN stood still for up to 11 s at those restarts.
All sharded sites had to have the same number of shards, so resharding took a second Tidemark.

The limit is one new term of the gate. Only the gate decides anything about copies, and apply's assignments already outlive it. The frames that capture writes do not depend on the sites.

## Options
Only the last was built. The others were judged by reading the code.

| Option | For | Against |
|---|---|---|
| Restart all roles in the process, as a switchover does | A few lines | Capture takes the queues over again (1.2 s in one log here), and decodes open transactions again |
| Add and remove copies inside a running `Controller` | No pause, and a rebuild goes on | Every state machine gets new transitions, and heads and recovery targets count copies |
| **A new term of the gate, while capture's helpers follow** | A change is a failover, which the simulation already plays | A rebuild that is under way starts over |

`LiveConfig.keepRunning` restarts a piece of work when the part of the configuration that it names has changed. That is the only mechanism.
The simulation has no change of sites between two terms. `TopologyEdit` has the rules, without I/O, but is in `node` because the configuration is.

| What is recorded | Verdict |
|---|---|
| Only a fingerprint, and each node reads its file | A node with an old file could only refuse to start, and a retired site would have to be edited out |
| The whole file | Passwords in ZooKeeper |
| **Sites and nodes without passwords** | Each node tries the new logins from its own file before the change is stored |

The record always wins. A rule that lets an *edited* file win cannot tell it from an old one on a node with a new disk. Until the first change there is no record, so
editing and restarting works as before. Versions are clock times, so that a record made after ZooKeeper was lost is still later than those in data directories.

A retired site first stops advancing, and is closed only when the others have its last LSN. Closing it first could send its readers to an older state.

## Measurements
`./tidemark scenario grow --variant reshard --source postgres --size small`: `core` with 14 tables at 100 transactions a second, with DDL. Three nodes, up to ten servers, the load
and the checker shared **four cores** of a machine with a load average of 160. One run. The readers carry no LSN, and move when their site refuses them.

| Step | New site open after | Readers' worst lag while it is added | While the old one is retired |
|---|---|---|---|
| 1 to 4 shards | 30 s | 1.5 s | 2.1 s |
| 4 to 3 | 31 s | **6.5 s** | 1.9 s |
| 3 to 1 | 16 s | 1.3 s | 1.8 s |

None of 6,317 reads was wrong or went back, and `verify --rows` found no difference at any site. The goal of 3 s was **missed once**, by one standstill about 14 s after the command began. It came back in two of three later runs at 20 transactions a second, with 6.5 and 6.7 s, and capture was not behind.
In the one whose logs were kept, it began 1 s before the reload took effect. The gate's new term took 1.5 s. It gave all copies to the one apply node that had joined, and moved three back 0.4 s later, so their workers started twice.
The last 3 s are not explained.

`reshard-kills` kills the command and the gate at each reload, all nodes amid each fill, and the command and capture at each retirement. It passes at that size, with a full `verify` at each site: none of 12,542 reads was wrong or went back, and lag reached 46 s.
Earlier runs had failed because [`verify` could not read an index](bugs/verify-could-not-read-an-index-beside-a-similar-one.md), and one stood still since [a starved gate admitted no link](bugs/a-busy-gate-admitted-no-link.md).

### At half the bank's load
`--size full --rate 12500`: 500 tables, on a quiet machine whose 32 cores also had the source, the load and the checker. One run, which was stopped after the first of the three steps, so it has no verdict on the reads.

| From 1 shard to 4 | Seconds | The readers' worst lag |
|---|--:|--:|
| The new site is filled | 35 | 1.2 s |
| It catches up | 10 | **4.0 s** |
| The old site is retired | About 9 | 1.7 s, once that lag had gone |
| Behind the new head, beside `verify` and two rolls of partitions | About 46 | 1.6 s |

**The goal of 3 s is missed, by one standstill.** It fell on a roll of partitions, while the new site drained its backlog. The reload, which fell on the roll before, cost 1.2 s.
Adding three full copies at 10,000 transactions a second gave the same picture, with 3.5 s, and at 1,000 it gave 0.5 s. The lag then stayed at 3.3 s until the new site had caught up, which points to a machine without spare cores: the whole run used 22 of 32 on average.

### Which stage is behind
[`stages.py`](experiments/growth/stages.py) repeats that run, and samples each stage's LSN, the sessions' waits and the idle cores. One run on 32 cores (AMD EPYC) that ran nothing else. It was ended after 190 s, amid the second step, so it has no verdict on the reads either.
The figures are of the 6 s before each peak.

| From 1 shard to 4 | 9 s after `reload` began | While the new site catches up |
|---|--:|--:|
| **The readers' worst lag** | **3.6 s** | **5.4 s** |
| The source's commits a second | 13,000 | 12,000 to 13,000 |
| Age of what capture had read | 0.3 s | **3.3 s** |
| Of the gate | 0.3 s | 3.4 s |
| Of the serving site's LSN | **3.5 s** | 5.2 s |
| Idle cores | 6 | 2 |
| The serving site's sessions: running or waiting for a core; in `LockManager`; waiting for a row | 8.2; 3.1; 0.9 | 6.2; 0.7; 1.6 |

**The goal is missed twice, in different stages.** The source kept its rate both times, no core waited for the disk, and the queues added 0.1 s at most.

- **While the new site catches up, the machine is full.** Four shards drain their backlog as fast as they can, and 30 of 32 cores are busy. Capture falls 3.3 s behind, and the serving site up to 2 s more. This is no standstill, as we had thought:
  the lag grew by 0.7 s a second for 7 s, and was back at 0.3 s four seconds later. Capture shares its process with an apply node and a bookie here, and the trace does not tell a lack of cores from contention in that process.
- **Around the reload, the serving site stood still for 3.5 s,** and then jumped to the gate. That began when a schema change was due; those cost 0.6 to 1.0 s while no site was added. We take the rest for the gate's new term and for workers that start again with no plans:
  a node's connections are divided among its copies, so a new site changes the serving site's assignments (`ChannelAssigner.assign`). That was read from the code, and not seen in this run's logs.

Retiring the old site cost at most 1.0 s once that lag had gone, and the first 27 s of adding three shards 1.7 s. The step from 3 shards to 1 has no figure at this size.

| Not tried | Why it may help | Against it |
|---|---|---|
| Machines and apply nodes of its own for the new site | The drain takes no core from capture, and the serving site keeps its connections | Needs a cluster to measure |
| Slow a new site's drain while another site is behind | Leaves cores free | Where the cores are not shared, it only keeps the backlog longer |
| Let an assignment change its number of connections without a restart | The serving site keeps its sessions and plans | The scheduler's groups are made for one number |

### A new copy beside DDL
A copy that is filled from a peer locks the peer's tables. A schema change there waits `apply.evict-after`, and then ends the build. After two such builds the copy is filled from the source.
On four starved cores, `core` on 500 tables ended both, and the serving site stood still for over 5 s each time. On the quiet machine the tables were copied between two schema changes. Resharding fills from the source, and is not affected.

Not restarting a site's workers when another site is added was not measured by itself.

## Tried as a user
Copies and heads were added, removed and added again, and dead and promoted sites retired, under a light load. Three things failed:
[a removed head answered beside its successor](bugs/a-removed-head-answered-beside-its-successor.md), [`reload` refused a site that had moved](bugs/reload-refused-a-site-that-had-moved.md),
and `destroy` took a retired database's file for the replicator's, so that it would have dropped the slot of a stopped one. It now refuses.

## Tried with mistakes
[`mistakes.py`](experiments/growth/mistakes.py) was written apart from the commands. It runs one node under up to 100 transfers a second, and checks each read of every site and head for whole transactions and for going back there. None of 2,038 answers was wrong.
Four steps did harm. Their fixes have tests, but the script was not run again.

| Step | Result | In the suite |
|---|---|---|
| One database under two addresses; the source as a site; `--like` the wrong way round | Refused | Not for `reload` |
| Shards exchanged; all copies replaced at once; removed copies put on the wrong shards | Refused | Not for `reload` |
| The node is killed just after two sites, or two copies, were added | They are filled | No; `reshard-kills` has it for a site |
| A site's only head is replaced, as its first copies leave | The new head opens | With two heads |
| A dead site is retired, returns, and is promoted by mistake | It refuses readers, and `promote` does not know it | The retirement |
| It comes back with an empty database | It is filled | No; the promise check has it |
| `retire` is repeated when another Tidemark has that address | [That one's replica was closed](bugs/retire-closed-another-replicators-database.md) | Yes |
| An old file puts a stale copy in the place of the current one | [Not refused](bugs/reload-took-a-stale-copy-for-a-moved-one.md) | Yes |
| `reload --stopped` with shards that do not fit the plan | [The node no longer started](bugs/reload-of-stopped-nodes-stored-shards-that-do-not-fit.md) | Yes |
| A site is promoted, and then retired | [No gate started](bugs/no-gate-started-after-a-retirement-without-the-source.md) | Yes |

Reading the code showed that `retire` waits only for the sites that answer. One that is down or being filled may open later with an older state, which the manual now says.
Not tried: `reload --stopped` on only some of several nodes, and two commands at once.

## Wrong guesses
- A new site was expected to lack the old one's cut-offs. One that is filled from a peer has them. One from the source does not, so `retire` checks.
- `--like` first copied the grants to `PUBLIC` that the installation makes, and waited for views that a head does not have.
- The scenario first compared whole tables with the moving source, which `core`'s oracle allows only at rest. It reported wrong answers that were none.
- Nodes knew each other by a database in common. After 1, 4 and 3 shards they have none, so the record keeps the first addresses.

## Details that the manual leaves out

### What is checked

A reload changes nothing, and exits with 2, if:

- a new database fails `tidemark check`, is in use already, or refuses the login of a running node that needs it;
- a new site's number of shards does not divide the plan's buckets. The error names the `tidemark replan` that makes it fit;
- a site's shards would change, or a shard would lose its last copy that is following;
- the file lacks a site that has not been retired;
- a node would change its address. Give the node at the new address a new name.

### Grants and indexes

A new site gets the source's views, grants and indexes by itself. `--like` adds those that you made at another site:

```sh
tidemark reload --config tidemark.toml --like east=west
```

The command waits until `east` is open. It then repeats `west`'s grants of `SELECT`, `EXECUTE` and `USAGE` on replicated and carried objects, and its declared indexes. You can interrupt it, and run it again at any time.
Create the roles on the new servers first, or it refuses. Your own tables and views, default privileges, `CONNECT` rights and `pg_hba.conf` are not copied.

### Retiring a site

`tidemark retire SITE` takes three steps. If it is interrupted, run it again.

1. It waits until every other site that answers readers has reached the site's LSN.
2. It takes the site out. The site stops advancing, and still answers. A node that only applied to it exits.
3. Once the others have reached its last LSN, the site refuses all readers with SQLSTATE 40001, for good.

So a reader that is sent away finds no older state at those sites. One that was down or being filled is not waited for, and may open with an older state; there readers have to carry their LSN.
Drop the databases when you like. The site may stay in the file; it comes back at a reload only if all its databases are empty again.

The command refuses if no other site answers, if this site has a cut-off that no other has, or if it is the only site with no closed table. A site that was filled from the source has none of the earlier cut-offs.
A site that is down or has been promoted can be retired too. A promoted database is not touched, and neither is one that another Tidemark has by now.
For a server that does not answer, the others have to reach the gate's LSN, since it may have shown that much. The site is then taken out, but the command exits with 1:
if the server was only cut off, it still answers at its last LSN. Repeat the command when it is back, or make sure that it stays down. A database that has been dropped counts as closed.

If the first site has been promoted, `resync --all` makes the next site the first, and records that as a reload does.

### Files and passwords

Until the first `reload`, `retire` or `nodes` command, each node takes the sites and nodes from its configuration file. From then on they are in a record, which ZooKeeper and every data directory keep.
A node that was down takes a change up when it returns. If its file differs from the record at a start:

| The file | `run` | A cluster's node |
|---|---|---|
| Has the sites and nodes that it had when the two last agreed | Goes by the record, and logs the difference | The same |
| Has been edited since | Takes the edit up, as `reload --stopped` would | Exits with 2, and names the command that makes the change. It first asks ZooKeeper, for at most 60 s, whether one has |
| Has a site again that `retire` has closed, and that is not empty | Exits with 2 | The same |

So reload soon after you edit a cluster's file: a node that restarts in between stays down until you have. A node with a new data directory goes by the record.

The record holds no password. A node uses the login in its own file, which it reads again at each reload. For a database that its file lacks, it uses the recorded user and its `~/.pgpass`.
So copy the file to every node before you reload, if it has new passwords. A command on a machine without a data directory goes by its file alone.

If the nodes cannot start with the recorded sites, as after all servers have moved, start the servers, and run `tidemark reload --stopped` on each node's machine.
A site that the file lacks is then taken out, but goes on answering at its last LSN until `tidemark retire` closes it.
