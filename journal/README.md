# The design journal

Each entry records one decision: the problem, the options, what was measured, and what went wrong. It describes the code as it was then, so its names and figures may be out of date.
[ARCHITECTURE.md](../ARCHITECTURE.md) has the present design and its numbered rules, and [docs/performance.md](../docs/performance.md) the present figures.

| | |
|---|---|
| [The ten decisions](#the-ten-decisions-that-matter-most) | Start here |
| [The other entries](#the-other-entries) | By topic |
| [bugs/](bugs/README.md) | One entry for each bug, fixed or open |
| [experiments/](experiments/README.md) | The programs behind the measurements, and the designs that lost |
| [status](status.md) | Which goals are met, and what is left |

"The bank" is the test workload, a ledger of accounts and transfers, and `core` a larger one with 500 tables and DDL. "The bank's load" is 25,000 transactions, or 120,000 rows, a second. "The generator" is a synthetic source
that stands in for PostgreSQL. Releases go by their stored format: real tables came with format 8, so an older entry that says "the replica" means row versions behind views.

## The ten decisions that matter most

The first four take a commit from the source into the queues, and the next four onto the replica. The last two are about losing machines. Each figure is from its entry, which has the method.

### 1. [Apply nothing above the lowest watermark](watermarks.md)
**Problem.** One apply process cannot follow the bank. But once a transaction is split over 40 channels, none of them knows whether the other parts have arrived.

**Choice.** Each channel says up to which LSN its queue is complete, and the lowest of those is the gate. Readers get a second bound, the consistent LSN, since the gate alone does not make channels commit together.

**The number.** With four of PostgreSQL's own subscriptions, which share no such bound, 60 of 71 reads did not balance.

### 2. [Read the source's log once](one-reader.md)
**Problem.** Forty channels suggest forty replication slots, but each slot decodes the whole WAL on the source.

**Choice.** One reader splits the stream. It also knows which channels had nothing in a range of the WAL, so an idle one need not hold the gate back.

**The number.** Four slots gave 1.6 times the rows for 3.8 times the source's CPU.

### 3. [Decode the physical WAL ourselves](physical-decoder.md)
**Problem.** At the bank's load, the one logical walsender needs a whole core, and has no headroom.

**Choice.** Capture streams the raw WAL as a standby does, and makes the events that `pgoutput` would. So `pgoutput` is both the oracle in tests and the fallback at any doubt. The price is a private format, which is checked for each release.

**The number.** On `core`, the replica was 10 to 18 s behind with logical decoding, and about 1 s with this decoder. That [made it the default](the-default-decoder.md).

### 4. [Keep the queues in BookKeeper](queue.md)
**Problem.** Every commit waits for the slowest of 40 durable appends.

**Choice.** BookKeeper, embedded. It syncs one journal for all queues, and goes on with two answers of three. Kafka syncs each partition in turn, and waits for a lost server. The price is that trimming and recovery are ours to write.

**The number.** The 40 appends had a median of 2.5 ms, against 62 ms with Kafka.

### 5. [Let many processes write one transaction](one-transaction.md)
**Problem.** On ordinary tables all channels' rows must appear at one instant, and one connection falls behind at 90,000 rows a second.

**Choice.** An extension lets background workers write under one connection's transaction ID, so an ordinary commit shows everything. PostgreSQL does not support that, so each major version needs a review.

**The number.** A row cost 15.6 µs, against 40.9 with SQL and undo tables, and stayed whole through 148 kills. Connections that merely committed at the same time tore 10% of reads.

### 6. [Keep row versions as a second layout](two-layouts.md)
**Problem.** Some servers cannot load an extension, and one transaction cannot span shards or show an earlier state.

**Choice.** The first design stays for those: [rows stamped with their LSN, behind views](replica-layout.md). The layouts share all up to the gate, and their bookkeeping. Real tables are the default wherever they are possible.

**The number.** Views gave no wrong read in 772, where plain SQL on plain tables gave 34 in 122. But [reports](reports-on-real-tables.md) took 3.95 times a standby's time through them, and take 1.01 on real tables.

### 7. [Write a large transaction while it is open](early-writes.md)
**Problem.** A nightly batch of five million rows takes seconds to write, and all later commits wait behind it. No tuning could bring that under a second.

**Choice.** The replica does the work while the source does, out of sight and revocably. Row versions hide it by a tag, and real tables in [a transaction of its own](batches-on-real-tables.md#large-transactions), or [a new file](generations.md).

**The number.** On row versions, the worst lag beside the batch fell from 5.4 to 6.0 s to 0.52 s.

### 8. [Judge DDL by the catalogs, and copy again what is not proved](schema-tracking.md)
**Problem.** Logical decoding does not carry schema changes, and a statement's text does not say what it did to the rows.

**Choice.** An event trigger sends the table's new state with the commit. If that does not prove the rows unchanged, the table is closed and resynced, and [the site waits for it](waiting-by-default.md). An unforeseen statement then costs time, and no wrong answer.

**The number.** The first design, which went by the text, failed 32 cases of real DDL.

### 9. [Let commits wait for keepers of the raw WAL](keepers.md)
**Problem.** Replication is asynchronous. Killing the source lost 15 to 1,914 commits that had returned.

**Choice.** Optionally, each queue node stores the raw WAL as a synchronous standby, and a promotion decodes what the queues lack. Waiting for the gate itself would have made every failure of capture stop the source.

**The number.** A commit took 3.1 ms with keepers, and 9.8 ms with the gate. With capture killed, the longest took up to 0.5 s, against 4.5 s.

### 10. [Decide without I/O, and simulate the decisions](simulation.md)
**Problem.** The dangerous states need several faults in the right order. A test on real processes takes seconds to try one order, and cannot repeat it.

**Choice.** The protocol has no I/O, thread or clock, and the gate is [one state machine](controller.md). A seeded simulation runs that very code under crashes, partitions and old disks, in milliseconds.

**The number.** It found a way for reads to go back in time that 28 of 8,000 runs met, and two further bugs that only one run each did.

## The other entries

### Capture and decoding
| Entry | Subject |
|---|---|
| [the-default-decoder](the-default-decoder.md) | Making `auto` the default; minor releases; catalogs for a failover; why logical decoding cannot keep up |
| [printing-values](printing-values.md) | Printing rows from the physical WAL exactly as `pgoutput` does |
| [wal-catalogs](wal-catalogs.md) | Following the source's catalogs in the physical WAL, and keeping them for a restart |
| [decoder-handover](decoder-handover.md) | Switching between the physical decoder and the walsender, auditing one against the other, and where the lag is |
| [keeping-the-physical-decoder](keeping-the-physical-decoder.md) | A trial for newer minor releases, a million savepoints, a slot that rests, and the warning of a fallback |
| [physical-rows-into-frames](physical-rows-into-frames.md) | How the physical decoder supplies the rows, and what that costs |
| [capture-in-batches](capture-in-batches.md) | Capture's rate on `core`: flat batches between threads, printing without loops, and what is left |
| [rows-in-runs](rows-in-runs.md) | Capture's rate, the age of its frames, and a failover amid a batch |
| [one-way](one-way.md) | What a commit waits for on the source |
| [one-timer](one-timer.md) | The second reading and the flush share a timer; why a flush still has 41 entries |
| [reading-the-walsender](reading-the-walsender.md) | Getting more throughput from one walsender by limiting the TCP window |
| [catching-up](catching-up.md) | Decoding a WAL backlog in several SQL sessions |
| [no-streaming](no-streaming.md) | Why a walsender sends each transaction only at its commit |
| [silent-rollbacks](silent-rollbacks.md) | Savepoint rollbacks that logical decoding does not report |
| [huge-messages](huge-messages.md) | Logical messages and rows that do not fit in the heap |

### Queues and the gate
| Entry | Subject |
|---|---|
| [manifests](manifests.md) | How an idle channel's watermark advances without writes to its queue |
| [forty-entries-in-one-write](forty-entries-in-one-write.md) | A commit's way into the queues, step by step; a shorter tick; what the source keeps |
| [in-step](in-step.md) | How far one channel may apply ahead of the slowest |
| [skew-and-clock-steps](skew-and-clock-steps.md) | A skew in time, when the source's clock is stepped |
| [large-transactions](large-transactions.md) | Where a large transaction's changes wait until it commits |
| [overload](overload.md) | Why queues acknowledged nothing for minutes on saturated cores |
| [full-disks](full-disks.md) | A bookie whose disk fills up |
| [bugs-in-the-libraries](bugs-in-the-libraries.md) | Bugs in BookKeeper and ZooKeeper, as reports that are ready to file |

### Real tables
| Entry | Subject |
|---|---|
| [batches-on-real-tables](batches-on-real-tables.md) | Where a batch of all channels ends, who publishes it, large transactions, and why the workers idle |
| [shorter-batches](shorter-batches.md) | One batch's timeline; writing before the gate, deposits, moved rows, and the locks of the WAL |
| [dealing-jobs](dealing-jobs.md) | The extension's rate beside its prototype's, and each attempt to raise it |
| [runs-of-keys](runs-of-keys.md) | A quicker drain: many keys in one WAL record, receiving beside the decoder, and what did not shorten the median |
| [near-misses](near-misses.md) | The batch and a restart traced, jobs prepared two ahead, and why three nightly jobs still miss their second |
| [a-returning-replica](a-returning-replica.md) | Not waiting for TCP after a cut |
| [hard-cases-on-real-tables](hard-cases-on-real-tables.md) | Savepoints for a large transaction, many changed keys in a job, the round trips of DDL, and a loss of power |
| [generations](generations.md) | Filling a table out of sight, rows behind DDL, keys that come later, and nightly work beside a standby |
| [what-can-still-be-wrong](what-can-still-be-wrong.md) | Each known loss, wrong answer and leak, with what it needs and why it stays |
| [ddl-on-real-tables](ddl-on-real-tables.md) | Schema changes in the transaction that writes the rows, and what one costs |
| [ddl-stalls](ddl-stalls.md) | What all commits wait for at a schema change, and the rehearsal that takes cold code out of it |
| [triggers-under-the-lock](triggers-under-the-lock.md) | Why the source's own commits were slow beside Tidemark: plans that autovacuum had discarded were made again under the user's lock |
| [real-partitions](real-partitions.md) | How a real table's partitions come and go without waiting for a reader |
| [the-sources-own-objects](the-sources-own-objects.md) | Owners, keys, constraints and policies as PostgreSQL's own on real tables, made without a scan |
| [reports-on-real-tables](reports-on-real-tables.md) | The answers and times of 34 queries, beside a standby's |
| [commands-on-real-tables](commands-on-real-tables.md) | `verify` at a batch's end; promotion and switchover in place; a first sync that resumes |
| [the-default-layout](the-default-layout.md) | How a new site gets real tables, and why no existing one changes |

### Tables and values
| Entry | Subject |
|---|---|
| [values-as-text](values-as-text.md) | How values are encoded and written, including TOASTed and very large ones |
| [keyless-tables](keyless-tables.md) | Finding a row in a table that has no key |
| [partitions](partitions.md) | Replicating partitioned tables |
| [types-and-locales](types-and-locales.md) | Types, collations and encodings that the replica lacks |
| [generated-columns](generated-columns.md) | Keeping generated columns equal to the source's |
| [names-in-values](names-in-values.md) | `regclass` and similar values, whose text changes after a rename |
| [accepting-differences](accepting-differences.md) | Refusing what would differ from the source, until the operator accepts it |

### Schema changes and closed tables
| Entry | Subject |
|---|---|
| [schema-changes](schema-changes.md) | Applying DDL at its own LSN on all channels; the first design |
| [unreported-ddl](unreported-ddl.md) | DDL that fires no trigger and leaves no trace |
| [storage-from-the-wal](storage-from-the-wal.md) | The rows of `CREATE TABLE AS` and of rewrites without a resync, though only one decoder has them; a new key |
| [following-ddl](following-ddl.md) | The cost of DDL when there are thousands of tables |
| [wide-schemas](wide-schemas.md) | The heap, the start and the looks among 20,000 tables or 5,000 partitions |
| [quarantine](quarantine.md) | Closing only the affected table when a row or DDL fails on the replica |
| [waiting-for-closed-tables](waiting-for-closed-tables.md) | Holding a site at the last LSN at which no table was closed |
| [waiting-by-default](waiting-by-default.md) | Which closed tables hold a site, now that sites wait by default |
| [dropping-on-a-replica](dropping-on-a-replica.md) | Dropping Tidemark's objects without losing users' data to `CASCADE` |

### Views, functions and rights
| Entry | Subject |
|---|---|
| [definitions-with-the-commit](definitions-with-the-commit.md) | Sending the changed definitions with each DDL command |
| [definitions-from-outside](definitions-from-outside.md) | Collecting the defaults, constraints, views and grants that promotion needs |
| [carried-definitions](carried-definitions.md) | The source's views, functions, grants and policies on the live replica |
| [same-meaning](same-meaning.md) | Casts, operators, checks, settings and memberships for the carried definitions |
| [reconciled-rights](reconciled-rights.md) | Why carried rights and objects go by the catalog |
| [roles-before-commits](roles-before-commits.md) | How a change of roles gets ahead of the commits that follow it |
| [definitions-before-opening](definitions-before-opening.md) | How a server proves its definitions before it answers |
| [read-limits](read-limits.md) | Denying tables with row security or column grants |

### The initial sync and resyncs
| Entry | Subject |
|---|---|
| [resumable-sync](resumable-sync.md) | Resuming the initial sync after a crash |
| [giving-way](giving-way.md) | Keeping a sync's locks from blocking DDL on the source |
| [first-start](first-start.md) | The first start on 1,000 small tables, and on many shards |
| [resync](resync.md) | Resyncing one table while the others keep replicating |
| [resync-snapshots](resync-snapshots.md) | Getting a snapshot for a resync without waiting for unrelated transactions |
| [resync-speed](resync-speed.md) | Making a resync quick when sites wait for it |
| [full-resync](full-resync.md) | Resyncing everything in place after the replication slot is lost |
| [rebuilding-from-the-source](rebuilding-from-the-source.md) | Rebuilding a replica database that has no peer to be filled from |
| [three-ways-to-fill](three-ways-to-fill.md) | What the initial sync, a resync and a rebuild share, and why they are not one job |

### Keepers, promotion and switchover
| Entry | Subject |
|---|---|
| [reading-from-a-keeper](reading-from-a-keeper.md) | Where capture gets its WAL beside a keeper, and why the second reading stays |
| [the-whole-tail](the-whole-tail.md) | Rewrites and rare types in a tail, and the DDL that still costs a table |
| [promotion](promotion.md) | Turning the replica into an ordinary writable database |
| [quick-promotion](quick-promotion.md) | Stopping writes for seconds, whatever the number and size of the tables |
| [same-as-the-source](same-as-the-source.md) | Making a promoted database the same as its source |
| [closing-the-old-source](closing-the-old-source.md) | Stopping the source in a planned promotion |
| [contents-outside-the-wal](contents-outside-the-wal.md) | Large objects and unlogged rows in a promotion |
| [sequences](sequences.md) | Sequences after a lost source |
| [switchover](switchover.md) | Reversing the direction, with no table copied |
| [a-short-stop-on-real-tables](a-short-stop-on-real-tables.md) | Where a switchover's two seconds go, and what was moved out of them |

### Lost machines
| Entry | Subject |
|---|---|
| [controller](controller.md) | The gate's decisions as one state machine, and when a restarted server may answer |
| [failover](failover.md) | Replacing a lost gate or capture node without waiting for a ZooKeeper session to expire |
| [failover-times](failover-times.md) | Why a bookie's return, a ZooKeeper server, a frozen copy and capture from PostgreSQL missed their goals |
| [a-warm-spare](a-warm-spare.md) | A spare that follows the WAL and goes on amid a batch; noticing sooner; a node that returns |
| [handing-over](handing-over.md) | What a planned stop or a lost leader costs, and warm spares |
| [slow-machines](slow-machines.md) | Moving a role from a machine that is slow or half cut off |
| [lost-queue-node](lost-queue-node.md) | Losing a bookie without a pause in replication |
| [old-disks](old-disks.md) | A bookie or ZooKeeper server that restarts with an outdated or empty disk |
| [two-of-three](two-of-three.md) | Proving a disk current while a peer is dead; replacing and stopping a node |
| [stale-zookeeper-reads](stale-zookeeper-reads.md) | Why a ledger is removed, and a term confirmed, only by a quorum |
| [three-servers-without-a-quorum](three-servers-without-a-quorum.md) | A standstill of ZooKeeper that was seen once, and the attempt to repeat it |
| [who-vouches](who-vouches.md) | Who vouches for queues that have restarted |

### Restored and replaced databases
| Entry | Subject |
|---|---|
| [source-history](source-history.md) | Detecting a source whose WAL has diverged after a restore or failover |
| [following-the-primary](following-the-primary.md) | Leaving a silent source as soon as its standby is promoted |
| [receipts](receipts.md) | When a copy may be emptied |
| [telling-servers-apart](telling-servers-apart.md) | Another machine at the address of a server that may still answer |
| [telling-replicators-apart](telling-replicators-apart.md) | Keeping a command from reaching the wrong Tidemark process |

### Operation and security
| Entry | Subject |
|---|---|
| [why-it-waits](why-it-waits.md) | How `status` measures lag and names its cause |
| [pause-and-wait](pause-and-wait.md) | The `pause` and `wait` commands |
| [verify](verify.md) | Comparing source and replica at one LSN while both keep changing |
| [export](export.md) | A dump that restores into an ordinary database |
| [changing-sites](changing-sites.md) | Adding and retiring sites and nodes with no restart |
| [changing-nodes](changing-nodes.md) | Replacing, adding and removing ZooKeeper servers and bookies while they run |
| [more-readers](more-readers.md) | Full copies behind a balancer |
| [replan](replan.md) | Changing the channels at one LSN |
| [merging-growth](merging-growth.md) | What conflicted when those two met the fixes of format 7; an edited file after a reload |
| [migrations](migrations.md) | Upgrades in place |
| [an-archive-for-every-start](an-archive-for-every-start.md) | An archive of classes that a running node leaves, and the other steps of a start |
| [security](security.md) | TLS and authentication, and the gaps in the libraries' own |
| [other-peoples-code](other-peoples-code.md) | Keeping users' functions from running with Tidemark's privileges |
| [hosted-sources](hosted-sources.md) | Running without a superuser on the source |

### Row versions: writing
| Entry | Subject |
|---|---|
| [replica-layout](replica-layout.md) | How a table, an undo table and a view show readers the state at one LSN |
| [apply-connections](apply-connections.md) | How channels share a pool of connections to the replica |
| [channel-groups](channel-groups.md) | Groups of channels with their own connections; the size of a backlog's batches; what progress rows cost |
| [statements](statements.md) | The statements that write a batch, and how they are sent |
| [writing-before-the-gate](writing-before-the-gate.md) | Writing a batch while the queues flush it, publishing in one commit, and each stage's age |
| [draining](draining.md) | What an update costs; larger batches; why the slowest group decides the lag |
| [large-parts](large-parts.md) | Applying one channel's share of a large transaction on several connections |
| [log-records](log-records.md) | Writing fewer WAL records on the replica for a large transaction |
| [batch-limits](batch-limits.md) | The batch beside a standby; 50 million rows, aborts, a new capture and readers; a rewrite beside a long report |
| [ddl-beside-rows](ddl-beside-rows.md) | Writing rows while a schema change is made; where its time goes; loads that nobody tuned to |
| [ddl-in-groups](ddl-in-groups.md) | Applying consecutive schema changes together |
| [collecting](collecting.md) | When undo tables are vacuumed and tables analyzed |
| [undo-growth](undo-growth.md) | Why undo grew through that day, and compacting tables that have cooled down; the limits of large values and of cold data |
| [old-snapshots](old-snapshots.md) | Limiting the slowdown that a reader's long transaction causes |

### Row versions: views, cut-offs and shards
| Entry | Subject |
|---|---|
| [what-views-answer](what-views-answer.md) | Row locks, `WHERE` conditions and users' own views on top of Tidemark's views |
| [cheaper-view](cheaper-view.md) | What a table's view costs a look-up and a scan |
| [partitions-for-readers](partitions-for-readers.md) | Excluding partitions, JIT, and attaching beside readers |
| [replaced-types](replaced-types.md) | Readers' prepared statements when a type is replaced |
| [names-until-published](names-until-published.md) | Keeping a column's name until its drop is published |
| [cutoffs](cutoffs.md) | Keeping the state at a named commit readable, and pins for long reports |
| [closed-books](closed-books.md) | How changed objects guard themselves at a cut-off |
| [shards](shards.md) | Spreading a replica over several servers, and reading it through `postgres_fdw` |
| [fan-out](fan-out.md) | Pushing aggregates down to the shards |
| [rolls-behind-heads](rolls-behind-heads.md) | Why a roll of partitions stopped a site with heads, and how it spares readers there |
| [reading-without-a-gate](reading-without-a-gate.md) | How a head whose lease has ended knows that it is still the active one |
| [gathering-shards](gathering-shards.md) | Promoting shards into one database |

### Where the time goes
| Entry | Subject |
|---|---|
| [where-the-time-goes](where-the-time-goes.md) | The main job beside its limit and a standby, after each big change, and what each table chose |
| [the-banks-cluster](the-banks-cluster.md) | Real tables on eight machines beside a standby: lag, each lost machine, the highest load, and why a role leaves a starved machine |
| [separate-machines](separate-machines.md) | What the source keeps, the highest load and the cost of each lost machine, on twelve machines |
| [many-machines](many-machines.md) | The bottlenecks on the way to ten times the bank's load |
| [many-machines-figures](many-machines-figures.md) | The figures of those runs |
| [core-workload](core-workload.md) | A ledger of 500 tables, its checker, and where speed work starts |
| [core-day](core-day.md) | Half an hour of `core` from PostgreSQL, with readers |
| [bank-day](bank-day.md) | The first run of `bench --day` |
| [hot-path](hot-path.md) | A profile of lag and CPU at the bank's load, and four optimizations |
| [what-is-left-of-the-lag](what-is-left-of-the-lag.md) | Each stage of the lag beside its floor; other paces of flushes; keeping pushed frames through DDL; why the goals for lag stay missed |
| [start-and-drain](start-and-drain.md) | Loading a start's classes ahead, since removed; the JVM's pauses; why WAL insertion limits a drain; what the source keeps |
| [what-ddl-and-a-start-cost](what-ddl-and-a-start-cost.md) | Why a small migration decides the p99 of `core`; the first start; a rewrite |

### Testing
| Entry | Subject |
|---|---|
| [fuzzer](fuzzer.md) | Random DDL, with the replica's answers checked against the source |
| [generator](generator.md) | The synthetic source |
| [loading-the-source](loading-the-source.md) | Making a real PostgreSQL commit 25,000 transactions a second |
| [promise-checks](promise-checks.md) | The black-box fault tests: each run, and what it found |
| [checking-the-tests](checking-the-tests.md) | Checking that each known defect has a test, and the causes of tests that failed now and then |
| [older-tests-on-real-tables](older-tests-on-real-tables.md) | What the tests of the other layout found on real tables, and why some do not apply |
| [ordinary-reader](ordinary-reader.md) | Why the tests read as an ordinary role |
| [postgresql-versions](postgresql-versions.md) | Testing on PostgreSQL 15 to 19 |
| [wider-searches](wider-searches.md) | Searches that are too long for the suite |
| [suite-time](suite-time.md) | Where the test suite spends its time |
| [a-new-users-trial-of-real-tables](a-new-users-trial-of-real-tables.md) | The manual, followed word for word from the archive; how a promotion keeps the rows of a table that it leaves out |
| [fresh-machine](fresh-machine.md) | A clone, the archive and an upgrade, tried by the documents alone |
| [names](names.md) | Which words names and messages use, and which old names were kept |

### Independent tests and reviews
| Entry | Subject |
|---|---|
| [a-reading-of-spares-keepers-and-commands](a-reading-of-spares-keepers-and-commands.md) | A review by reading: two faults of the keepers, two lesser ones, and what holds |
| [a-reading-of-the-keepers](a-reading-of-the-keepers.md) | All of their code, by someone who wrote none of it: what was suspected, and holds |
| [a-reading-of-the-last-fixes](a-reading-of-the-last-fixes.md) | The guards, the triggers, the keepers and their tests: a loss at a promotion, races in new tests, and what holds |
| [a-reading-of-wide-schemas-and-new-storage](a-reading-of-wide-schemas-and-new-storage.md) | A review by reading: a grant and a change of owners that a look can miss, and what holds |
| [an-independent-review-of-the-default-path](an-independent-review-of-the-default-path.md) | A second reading of capture's batches, of the fixes of leaks, and of the changed tests: what it found, and which tests became laxer |
| [an-independent-test-of-captures-start-and-huge-rows](an-independent-test-of-captures-start-and-huge-rows.md) | The archive of classes, the flush in one write, and rows whose values wait in a file |
| [an-independent-test-of-early-writes](an-independent-test-of-early-writes.md) | Large transactions of random steps, with savepoints, changed keys, DDL and faults |
| [an-independent-test-of-nightly-work](an-independent-test-of-nightly-work.md) | Copies, rewrites and reloads inside large transactions, under readers and kills: two leaks and a needless resync |
| [an-independent-test-of-the-quicker-triggers](an-independent-test-of-the-quicker-triggers.md) | Random DDL and grants with kills, compared at each commit: only an older limit |
| [an-independent-test-of-real-tables](an-independent-test-of-real-tables.md) | Real tables under load, faults and DDL, judged by the source's WAL: what was found, and what held |
| [an-independent-test-of-runs-of-keys](an-independent-test-of-runs-of-keys.md) | Keys that go straight into a B-tree's pages, and reading ahead, under faults and beside a standby |
| [an-independent-test-of-shorter-batches](an-independent-test-of-shorter-batches.md) | Writing before the gate, deposits and folded moves, under faults and against the review |
| [an-independent-test-of-starved-machines](an-independent-test-of-starved-machines.md) | Roles move once, and never back |
| [an-independent-test-of-the-commands-on-real-tables](an-independent-test-of-the-commands-on-real-tables.md) | Promotion, switchover and export beside clients that try both databases, and with kills |
| [an-independent-test-of-the-default-layout](an-independent-test-of-the-default-layout.md) | Which layout new, emptied, upgraded and added sites got, from the archive |
| [an-independent-test-of-the-keepers](an-independent-test-of-the-keepers.md) | A deadlock and two false claims; two more in a second test |
| [an-independent-test-of-what-keepers-claim](an-independent-test-of-what-keepers-claim.md) | No commit lost in 48 faults, and three ways for a setting to go uncounted |
| [an-independent-test-of-what-plans-count-on](an-independent-test-of-what-plans-count-on.md) | Indexes on changed code, dropped constraints and the stage: four stale indexes, and no wrong read under load |
| [an-independent-test-of-the-sources-objects](an-independent-test-of-the-sources-objects.md) | What the owner and its readers could make of real keys, policies and sequences |
| [an-independent-test-of-the-spare](an-independent-test-of-the-spare.md) | Takeovers amid large transactions, DDL and resyncs |
| [an-independent-test-of-jobs-ahead](an-independent-test-of-jobs-ahead.md) | Kills amid a backlog, eight large transactions and cuts: no wrong read, but too few connections counted |
| [an-independent-test-of-the-tail](an-independent-test-of-the-tail.md) | Rewrites in a tail, and capture on its keeper's node under faults: a promotion that could not pass a closed table |
| [an-independent-test-of-wide-schemas](an-independent-test-of-wide-schemas.md) | Kills amid a wide sync, unreported DDL, grants on all tables, changes of the selection, and sequences that leap |

### Earlier releases
| Entry | Subject |
|---|---|
| [status-of-format-7](status-of-format-7.md) | What was left at that format |
| [what-the-fixes-of-format-7-cost](what-the-fixes-of-format-7-cost.md) | Lag and drain beside a batch, against `c97154d8` |
| [goals-of-format-6](goals-of-format-6.md) | Which goals that release met |
| [noticed-in-growth](noticed-in-growth.md) | What the work on growth noticed, and did not trace |
| [first-release](first-release.md) | What the fixes before the first release changed and cost |
| [figures-of-row-versions](figures-of-row-versions.md) | Lag, drain and the batch beside a standby, before real tables |
| [early-figures](early-figures.md) | All measurements from before the first release |
| [fault-costs](fault-costs.md) | What each fault cost before the first release |
| [baseline](baseline.md) | The first complete version's figures, against which later ones are compared |
