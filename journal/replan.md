# Changing the channels

## The problem

The routing plan was made at the first start, from the source's past writes. Among 500 tables, one that became hot later had five channels, and so one group's connections.
The only remedy for that, or for too few channels, was a second Tidemark with a full copy. Resharding also needs a plan whose buckets both numbers of shards divide.

**The floor** is one drain, which is the lag, and one start of capture. The rest can run beside that start.

## Options

| Option | Verdict |
|---|---|
| A routing change as a barrier, in the same queues | No restart, but wrong. Rows are routed as they are read, so an open transaction has chunks and early writes on the old channels. The simulation has it as `ROUTING_BARRIER_ALONE`: 13 of 200 seeds fail |
| Pause the gate at an LSN | Capture runs ahead, and with replicated queues releases WAL beyond that LSN |
| New queues as after lost ones | Tried by hand: the LSN stood still for 15 to 18 s with a restart of the JVM, a head refused reads for 3 s, and all but the first copies would be rebuilt |
| **Capture ends its queues at an LSN, and the next queues go on from there** | Chosen. The slot cannot pass that LSN, and the roles restart as after a switchover (`QueueSuccession`) |

## The design

1. **While commits still flow,** capture rolls back on the channels what open transactions have sent ahead, and the workers revoke those rows by key. A site that lags catches up.
2. **Capture stops reading,** at the latest just before such a transaction commits. It waits until every copy stands exactly there. Nothing is stored yet, so a crash cancels the replan.
3. **It writes the next set-up to `/replan`.** That is the decision. Its next attempt, on any node, empties the queues and stores the set-up.
4. **A gate gives each copy its new channels** in one transaction, when it connects and finds the copy at that LSN. A copy that is anywhere else is rebuilt, as one that lacks frames is.

The first design had the command attach all copies, with the first copy as the commit point. A copy that was away just then would have held everything up, or been rebuilt.
Leaving it to the gate needs no recovery of its own. Only lost queues meet shards on both sides of a replan, and `Adoption` lets the others join first.

**To everything but the workers, a replan is a restart of capture.** The new queues begin with the time and the digest of the last watermark, and each new channel
has the copy's last commit and the attempt that brought it. So receipts, admissions and the check of the source's history go on unchanged.

**Heads keep their lease.** A head's epoch contains 30 bits of the queues' id, because a new ZooKeeper counts from one again. A replan keeps ZooKeeper, and so keeps those bits (`QueuesId`).

**A table that is being resynced is refused.** Its deferred changes lie on each copy in the order of their channel, and a resync ends by itself. A table that is closed for good has none.

**The planner keeps rows on their shards whatever happens to a key's type.** With shards, a table that cannot be sliced gets a whole row of channels, and picks one by its id as it did before.
A plan with a single channel for it would have moved its rows if DDL had made it sliceable between the proposal and the LSN.

**The configuration is overruled afterwards.** Otherwise every node's file would have to change at the same instant, or the next start would fail.

## What counts as a pause
`--max-pause` first went by each site's slowest copy, and began anew whenever that moved. A really hot table showed both to be wrong.

| Case | Then | Now (`ReplanPause`) |
|---|---|---|
| The only site is amid a slow batch | Cancelled after 3 s, though readers lost nothing. That is the very case for a replan | The clock starts when the first site has all. Before that, 40 s without progress cancel it |
| A spare copy is far behind, and moves | Readers stood at the last LSN for as long as it took | A shard counts with its best copy, so this is cancelled after `--max-pause` |

The status also suggested a replan only for "applying a backlog", which a slow batch hides. It now does for both.

## Measurements
`./tidemark scenario grow --variant replan --source postgres --size full --rate N`: `core` on 500 tables, three nodes with replicated queues, and two copies behind heads, all on one machine of 32 cores. One run each.

| Transactions a second | Machine | Channels | The LSN stood still for | Look-ups refused |
|--:|---|---|---|---|
| 25,000 | Quiet, and too small | 40 to 80 | About 3.3 s, by the lag of each second | Not reported |
| 2,500 | Busy, load average 50 | 40 to 80, 20 and 40 | 1.8, 1.2 and 1.0 s | None; no wrong read in 6,291 |
| 300 | Four cores of it, beside other work | The same | 35, 18 and 17 s | |

**The goal of 5 s is met, but at the bank's load only one replan shows that.** There the lag was 7 s before the command began, and grew by a quarter of a second each second, so the run was stopped before its second replan and its comparison of the rows.
The copies were within 0.12 s of capture, so the source or capture was behind, on the cores that all of this shared. Resharding at 12,500 begins with a replan too, which cost 2.7 s of lag.

| That replan, in seconds after the queues ended | |
|---|--:|
| Every copy is there, and it is decided | 0.12 |
| The roles see the new set-up | 0.49 |
| The queues are taken over | 0.86 |
| Both copies have the plan, and the head is open | 1.16 |
| The physical decoder has its catalogs again | 2.02 |
| Capture follows the WAL | 2.34 |

The last second was not logged; the workers' sessions are new then, and plan each table again. What is left is a restart of capture and of the workers. Keeping the decoder and the sessions across a replan would be the next step.
On starved cores that restart decides everything, as the third row shows.

| Change | Gain by itself |
|---|---|
| The roles watch the set-up, where they polled it every 500 ms | They now notice within 0.06 s of each other; before, within 0.5 s. Not timed on the same machine |
| The queues are emptied by concurrent writes, and not one for each channel in turn | From capture's end to the new set-up, on the starved cores: 4.7, 1.9 and 5.2 s before, and 2.8 and 2.4 s after. The standstill there did not change |

## Details that the manual leaves out

### The options

`tidemark replan` changes the number of channels, or gives more of them to tables that have become busy. It makes the change at one LSN, copies no row and
restarts no process. Readers go on reading that LSN for a few seconds.

```sh
tidemark replan --dry-run        # show the old and the new plan
tidemark replan                  # spread the busy tables over the present channels
tidemark replan --channels 80
```

The new plan follows the rows that each table writes during two seconds, so run the command under the usual load. On an idle source it follows the source's
statistics since they were last reset. `tidemark status` suggests a replan when some channels are behind and at least half of the others keep up.

| Option | Meaning |
|---|---|
| `--channels N` | 1 to 1000. By default the number stays |
| `--buckets N` | Channels are divided among this many buckets, and each site divides the buckets among its shards. So the number has to be a multiple of every site's number of shards, including a site that you are about to add. By default it stays |
| `--max-pause TIME` | Every copy has to apply all that the old channels hold. The replan is cancelled if the first site to finish waits this long for the slowest copy. The default is `3s`. While no site has finished, the sites may stand still for 40 s more |
| `--json` | Prints `changed`, `lsn`, `before` and `after` (`channels`, `buckets`, `busiest_channel_share`), and each table's `share` of the writes and its channels |

A table that is listed under `[plan]` in the configuration file gets the channels given there. After a replan, a start ignores `channels` and `[plan]`, so the file need not be edited.
`tidemark plan` shows the plan that is in force.

### When it is refused

The command then exits with an error, and the old plan stays.

| Cause | Remedy |
|---|---|
| A copy is away, is being built, or has been promoted | Wait for it, or take it out |
| A pause is in force | `tidemark resume` |
| A table is being resynced, or the sites wait for a closed one | Wait until it has opened |
| A line of `[plan]` would move rows to another shard | Remove that line |
| A site is slower than the others by more than `--max-pause` | Try again later, or allow more |
| There are several captures | None |

### Large transactions

Do not replan during a large transaction, such as a nightly batch. The copies first remove the rows that they have already written for it, while other commits go on. After the replan,
capture reads that transaction again from its start, and the LSN stands still until it has done so.

### If something is killed

| Killed | Result |
|---|---|
| The command, before the replan is decided | The replan is cancelled |
| Capture, before it is decided | The command asks the next capture leader, for up to a minute |
| Anything, after it is decided | The nodes finish the replan. A copy that is away takes up the plan when it returns, and keeps its rows |

The command exits with 0 only when every copy follows the new plan.
