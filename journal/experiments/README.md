# Experiments

Three trials made before Tidemark was written, each with its code and its figures. They are kept as they ran, so that
a figure can be checked, and are not part of the build.

| Folder | Question | Decision |
|---|---|---|
| [`peers`](peers/RESULTS.md) | What do PostgreSQL's own replicators achieve, and how fast can a source be decoded? | [One reader](../one-reader.md) |
| [`queue`](queue/RESULTS.md) | Kafka or BookKeeper for 40 fsynced logs? | [The queue](../queue.md) |
| [`layout`](layout/RESULTS.md) | Which tables let channels commit apart and readers see whole transactions? | [The replica's layout](../replica-layout.md) |

They predate the project's vocabulary: in `layout`, `@C` is the consistent LSN, and an "epoch" is a range of LSNs that
all channels apply as one batch.

[`large-parts`](large-parts/Trial.java) came later. It asks how fast one server can take a batch's rows; its figures are in
[Large parts](../large-parts.md), and those of `Records.java` and `watch.sh` in [Log records](../log-records.md).
[`revisions`](revisions/Measure.java) times [schema changes](../schema-changes.md) and [a resync](../resync.md).
[`scale`](scale/README.md) starts a cluster on many machines, for [the figures on scale](../many-machines-figures.md).
[`machines`](machines/rig.py) runs [the bank's cluster](../the-banks-cluster.md) on separate machines.
[`audit`](audit/README.md) is the recorder of [the faults on separate machines](../fault-costs.md).
[`fault-test`](fault-test/README.md) is its successor, which checks [the promises](../../docs/internals/promises.md) on a changing schema.
[`failover`](failover/README.md) times [the failover goals](../fault-costs.md#the-failover-goals).
[`capture-rate`](capture-rate/rate.py) times [a backlog into the queues](../rows-in-runs.md). Its `traced.py` needs a build with `trace.patch`.
[`hot-path`](hot-path/trace.patch) times [each stage of the way](../hot-path.md).
[`baseline-load.patch`](baseline-load.patch) gives the baseline's bench [the present load on PostgreSQL](../loading-the-source.md).
[`keycloak`](keycloak/README.md) installs a real application, with its own migrations, on a replicated source.
[`walsender`](walsender/README.md) has the ways of [reading a walsender](../reading-the-walsender.md), two at once among them.
[`attempts`](attempts) has fixes for [open bugs](../bugs/README.md) that were built and not kept.
[`early-writes`](early-writes/view-cost.sql) times what [hiding tags](../early-writes.md) costs a reader. Its `takeover.py` traces [a new capture amid a batch](../batch-limits.md#where-the-seconds-go).
[`comparison`](comparison/run.py) prints a bench as one line for each replicator. Its `real-tables.sh` has the parts of [table 5](../where-the-time-goes.md). Its `waits.py` adds what the source waited for, and [`restart/stacks.py`](restart/stacks.py) shows [a start's steps](../near-misses.md#a-restart).
[`engine`](engine/README.md) is the prototype of [the extension](../one-transaction.md), with its review. Its driver also runs the product.

[`batches/timeline.py`](batches/timeline.py) times each job of [real tables](../shorter-batches.md).
[`ddl-stalls/stalls.py`](ddl-stalls/stalls.py) takes their [stalls](../ddl-stalls.md) apart, and [`draining/threads.py`](draining/threads.py) shows what each thread does in [a drain](../runs-of-keys.md).
[`undo-growth`](undo-growth/run.py) shows where [a bank day's disk](../undo-growth.md) goes.
[`growth`](growth/run.py) prints a run of the scenario `grow` briefly, and keeps its logs.
[`full-copies`](full-copies/run.py) measures [four full copies against one](../more-readers.md), and tries HAProxy.
[`keepers`](keepers/cost.py) times [what keepers cost](../keepers.md#what-they-cost) a commit and a promotion.
[`hard-cases`](hard-cases/measure.py) times DDL, updates beside a large value and changed keys [on real tables](../hard-cases-on-real-tables.md).
[`hard-traffic`](hard-traffic/cases.py) has nightly work, floods, outages and wide schemas, each beside a standby.

The bench gives real tables by default. Give `--layout versions` to repeat a figure from [before that](../the-default-layout.md), whose command names no layout.
