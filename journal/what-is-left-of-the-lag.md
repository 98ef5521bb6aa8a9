# What is left of the lag

## The problem
`bank` had a lag of 18 / 39 ms (p50 / p99) on 4.0 cores, and `core` 41 / 614 on 8.3. The goals are 10 / 25 on 2.3, and a p99 of 50 on 6. An earlier commit had seemed better on `bank`.

Figures are **single runs** on 32 idle cores, from PostgreSQL at the bank's load, on `d3be922f`. † marks an overloaded machine. No read was wrong in any.
[`profile.sh`](experiments/ddl-cost/trace/profile.sh) took the traces. It finds when each flush has passed each stage.

## The budget
| Median / p99, ms after the flush was cut | `bank` | `core` | The floor of that step |
|---|--:|--:|---|
| The last frame has reached the bookie | 0.8 / 3 | 1.1 / 6 | 0.2 |
| Durable | 4.8 / 18 | 5.5 / 17 | One `fdatasync`: 1.0 and 1.2 here, with a p99 of 6 and 7 |
| The gate has passed it | 6.3 / 20 | 7.7 / 21 | 0.2 for two hops |
| Committed on all channels | 8.8 / 40 | **16.6** / 41 | 0.2 if the rows were written by then |
| Shown to readers | 12.3 / 49 | 21.2 / 46 | One hop and the publishing commit, which takes 2.1 and 2.5 |
| Writing one batch | 2.8 / 9 | **5.1** / 15 | |
| Flushes a second; the bookie's syncs | 166; 237 | 149; 244 | |
| The lag of the whole run | 17.7 / 38 | 34.4 / 499 | |
| Cores: apply; publishing and collecting; the checker | 2.6; 0.3; 0.8 | 6.5; 0.5; 1.5 | |

The stages are of 4 and 5 s early in each run. On `bank` those were still in the warm-up, so their p99 is too high, and the run's later seconds tried other settings.

On `core` the largest step is the wait for the last group. A batch takes longer than the 5 ms between flushes, so each group runs without a pause, at a phase of its own, and the consistent LSN follows the latest.
Most of that time is [the fixed cost of statements](statements.md#the-form-of-a-statement): at 40% of the load †, a statement had four rows.

## Other paces and turns on `core`
One run of `core` changed a setting every 1.9 s ([`knobs.py`](experiments/ddl-cost/trace/knobs.py)), with no DDL meanwhile. **Each row is one window of 1.7 s,** and the hot table changes every 3 s. So only a large gain could show.
The run had the JVM's options that are [named below](#schema-changes).

| | From the commit until shown: p50, p90, p99 | The replica without the checker | The nodes |
|---|--:|--:|--:|
| As it was: a flush every 4.9 ms | 27, 42, 69 | 7.2 cores | 3.0 |
| Every 2.5 ms | 29, 51, 72 | 7.3 | 3.3 |
| Turns of half the size | 28, 47, 74 | 7.8 | 3.0 |
| A little work never waits for a running turn | 25, 42, 66 | 7.6 | 3.2 |
| A late group first commits what the gate has passed | 25, 34, 46 | 7.1 | 3.0 |
| Every 10 ms | 25, 35, 45 | 5.1 at least | 2.1 at least |

More flushes and smaller turns gain nothing. The last two rows looked like gains, so [`pace.sh`](experiments/hot-path/pace.sh) repeated them as whole runs of 24 s, in turn, on `650738b3`.
Each cell has the seeds 9101, 9102 and 9103; time ran out before the last two runs. No read was wrong.

| `core` from PostgreSQL | p50 | The p99 of the median second | p99, with DDL | The replica's cores |
|---|--:|--:|--:|--:|
| As it is | 34.7, 27.5, 33.2 | 67, 61, 67 | 423, 236, 225 | 8.0, 8.0, 8.1 |
| The late group's rule | 26.5, 35.7, 30.9 | 56, 71, 68 | 261, 431, 332 | 8.1, 8.5, 8.5 |
| A flush every 10 ms | 29.2, 31.5 | 60, 66 | 364, 279 | **7.3, 7.7** |
| Both | 29.5, 31.5 | 59, 60 | 547, 219 | 7.5, 7.8 |

**The late group's rule loses.** No gain in lag shows, and it took 0.1 to 0.5 cores more in all five pairs. It stays in [`knobs.patch`](experiments/ddl-cost/trace/knobs.patch).

**A flush every 10 ms saves half a core of eight,** and its lag is within the noise. `tick = "10ms"` gives that to whoever wants it.
[`flush-pace.patch`](experiments/hot-path/flush-pace.patch) would do it by itself: it lengthens the gap by the tables in a flush, and so leaves `bank` and light loads alone.
It is not applied. It reaches neither goal, and a replica with cores of its own [keeps up with 5 ms](statements.md#in-the-product), so we expect that one only to wait longer. The patch itself was not timed.

**Why the goals stay missed.** Even without DDL, a second's worst lag is 70 to 140 ms, and the p99 from the commit about 60. Apply's backends alone take 6.5 cores, which is 54 µs a row.
In large statements [a row takes 10 to 19](statements.md#the-form-of-a-statement), so the cores fall only if the lag rises. From the generator, with no source on the same cores, they took 4.8 at a p99 of 43 ms.

## `bank`
**The earlier commit was not cheaper.** In turn on one machine, for 8 s each, `10e41b62` had 16.4 / 34 ms and `d3be922f` 17.0 / 38, both on 3.8 cores of the replica. So the 3.5 against 4.0 was probably the machine.
Each of the later commit's nodes took 0.2 to 0.3 cores more in those seconds. We take that for [the rehearsal of DDL](ddl-beside-rows.md#the-other-changes), which runs once, 20 s after a start, and so within a short run. It may also explain the 4 ms.

**Why the goal stays missed.** A standby's lag in the same bench is 2.5 to 3.4 ms, and is nearly all the source's own commit and the probe. Waiting for a flush adds 2.5 on average, and the two syncs with their statement 3.1.
That is 8 to 9 of the 10 ms, before any row is written and any thread is woken, and a commit passes more than a dozen threads. Each sync also has a p99 of 6 to 7 ms.
Apply's backends alone take 2.6 cores, against 2.3 for everything. [A flush every 3 ms with smaller turns](writing-before-the-gate.md#wrong-guesses) buys 2 ms for 0.7 cores.
The run that was to compare eight more such settings lost its figures to a fault in our script, so nothing was changed for `bank`.

## Schema changes
**Catching up read its frames back.** A channel kept 256 kB of pushed frames, which a midnight overflows. The rest came from the bookie, in hundreds of small entries and through code that had never run: up to 130 ms in a turn of 200 †.
And a channel that had caught up asked for pushes again only after up to 500 ms. The caches now share a twelfth of the heap, up to 1 MB each, and a channel that is behind looks every 25 ms. Neither was timed by itself.

**The first change after a start discards compiled code,** we infer: capture was 150 to 250 ms behind for a second after it †, and the change took six times as long as a later one †.

| `core`, both with the larger caches | Worst lag at the first `ADD COLUMN` | At the first midnight | p99 |
|---|--:|--:|--:|
| [Before those](ddl-beside-rows.md), two runs | 602, 618 | 819, 807 | 572, 589 |
| 25 s, which ended before midnight | 647 | | 499 |
| 37 s with `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | **369** | **623** | **323** |

Those options stay off. They help only the first changes of a process, and a drain of `bank` beside its control † took 7% more CPU in capture and 10% more in apply, where the replica took 4% more. `jvm.options` has them as a comment.

**Why the goal stays missed.** A p99 of 50 ms allows 0.3 s above that in 30 s. In the best run, the first roll began on the replica 113 ms into the stall, and the three took 125, 120 and 137 ms, one after another.
The last ended at 517 ms, so midnight alone is over the allowance even if catching up took no time. A standby's worst lag on `core` is 90 to 110 ms.

| Remedy | Why it was not built |
|---|---|
| A cheaper roll | A warm one takes 46 to 55 ms of the server's CPU and 39 to 45 of Java's with the tracing, in 60 statements †. The largest take 10 ms for the tables and 11 for the views. On 2,000 tables no pass over the catalog stands out either |
| The three as one change | It saves two publications and barriers, some 40 ms each. But a channel's rows between the rolls would have to be proved untouched by the later ones, and a dropped name would go before its commit is published |
| The three at once | It would end midnight at about 300 ms. It needs catalogs that are not one chain, which promotion and reverting rely on |
| Spreading the day's partitions | The busiest group made 1.5 times the turns of the others, but they were no longer: 6.7 ms against 6.0 to 7.1. It already uses a second connection |

## The other goals
| | p50 / p99 / worst, ms | The replica's cores | Goal for p99 |
|---|--:|--:|--:|
| `core` on 2,000 tables, with its DDL, 30 s | 59 / **971** / 1,126 | 8.2 | 100 |

Its seconds without DDL had a worst lag of 85 to 225 ms. The migration and the midnight each passed 1 s, for 0.2 s in all.

**Four times the load for two minutes** had a p99 of 157 ms on `bank`, in [one run](experiments/comparison/runs.txt) of `665d58de`. Three stalls of 370 to 440 ms came about 30 s apart.
`four-core` of [`figures.sh`](experiments/comparison/figures.sh) was not run. For 30 s, `bank` on `c021496a` had a p99 of 377 ms.
That is not traced. Its median was 27 ms, and [shorter runs](draining.md#in-the-product) had a p99 of about 50, which points to a rare stall and not to a lack of throughput.
[`stalls.py 8 120 --rate 100000`](experiments/hot-path/stalls.py) should show what the replica does meanwhile. It has been tried only at a light load.
`core` should fall behind: it would need 480,000 rows a second, and [drains 420,000](draining.md) from the queues alone.

## Wrong guesses
- That more and smaller turns would lower `core`'s median.
- That a gap of 10 ms saves three cores. We had built the rule before we saw that the replica and the nodes had both fallen by the same 30%, in the run's last window.
- That the late group's rule takes a third off the p99. One window had said so.
- That the views had made the checker dearer, and so `bank`. At 200 transactions a second the replica took 0.90 cores before and 0.84 after †.
- That spare connections, which have no plans, slow the catching up. Their look-ups of tables were 29 ms of it †.
