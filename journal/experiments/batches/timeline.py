#!/usr/bin/env python3
"""Times each job of a site of real tables, and tries several settings in one run.

    timeline.py patch     changes the checkout in the current folder, which is then only good for this
    timeline.py show      summarizes the jobs since the last time

KNOBS="early=0;early=1,rpw=32" lets those settings take turns, each for SLICE milliseconds. Times are medians in ms.
"""
import os
import pathlib
import statistics
import sys
from collections import defaultdict

APPLY = "node/src/main/java/tidemark/node/role/apply/tables/"
LOGS = [pathlib.Path("/tmp/timeline-java"), pathlib.Path("/tmp/timeline-c")]
SETTINGS = os.environ.get("KNOBS", "").split(";")
SLICE = int(os.environ.get("SLICE", "2000"))

PROBE = """package tidemark.node.role.apply.tables;
final class Probe {
  static final String[] ALL = System.getenv().getOrDefault("KNOBS", "").split(";", -1);
  static final long SLICE = Long.parseLong(System.getenv().getOrDefault("SLICE", "2000"));
  static java.io.PrintWriter out;
  static long flushed;
  static long knob(String name, long usual) {
    for (String each : ALL[(int) (System.currentTimeMillis() / SLICE % ALL.length)].split(",")) {
      if (each.startsWith(name + "=")) return Long.parseLong(each.substring(name.length() + 1));
    }
    return usual;
  }
  static long now() {
    java.time.Instant now = java.time.Instant.now();
    return now.getEpochSecond() * 1000000 + now.getNano() / 1000;
  }
  static synchronized void log(String name, long micros) {
    try {
      if (out == null) out = new java.io.PrintWriter(new java.io.FileWriter("/tmp/timeline-java", true));
    } catch (java.io.IOException e) { throw new IllegalStateException(e); }
    long now = System.currentTimeMillis();
    out.append(Long.toString(now)).append(' ').append(name).append(' ').append(Long.toString(micros)).append('\\n');
    if (now - flushed > 200) { out.flush(); flushed = now; }
  }
}
"""

PROBE_C = r"""
#include "utils/lsyscache.h"
#include "utils/timestamp.h"
static inline long long probe_ms(void) { return GetCurrentTimestamp() / 1000 + 946684800000LL; }
static inline void probe(const char *name, uint64 weight, double micros) {
    static FILE *out; static long long flushed; long long now = probe_ms();
    if (out == NULL) { out = fopen("/tmp/timeline-c", "a"); if (out) setvbuf(out, NULL, _IOFBF, 1 << 20); }
    if (out == NULL || weight < 100) return;
    fprintf(out, "%lld %s%s %.0f\n", now, weight > 20000 ? "L." : "s.", name, micros);
    if (now - flushed > 200) { fflush(out); flushed = now; }
}
static inline double knob(const char *name, double usual) {
    const char *all = getenv("KNOBS"), *found, *end; int n = 1;
    if (all == NULL) return usual;
    for (const char *c = all; *c; c++) n += *c == ';';
    for (n = probe_ms() / atoi(getenv("SLICE")) % n; n > 0; n--) all = strchr(all, ';') + 1;
    found = strstr(all, name); end = strchr(all, ';');
    return found && (!end || found < end) ? atof(found + strlen(name) + 1) : usual;
}
"""

EDITS = {
    "extension/job.h": [("#define MAX_WORKERS", PROBE_C + "#define MAX_WORKERS")],
    "extension/job.c": [
        ("\tlock_tables(&plan);", """{ TimestampTz t = GetCurrentTimestamp(); lock_tables(&plan);
            probe("lock", plan.weight, GetCurrentTimestamp() - t); probe("tables", plan.weight, plan.table_count * 1000.0); }""")],
    "extension/indexes.c": [("waiting_inserts >= SHORTEST_RUN &&", 'waiting_inserts >= SHORTEST_RUN && knob("runs", 1) &&')],
    "extension/crew.c": [
        ("\t\t\t(void) XLogBackgroundFlush();", 'if (knob("clear", 1)) XLogBackgroundFlush(); else XLogFlush(workers_wal_end());'),
        ("written == began", 'written == began && knob("clear", 1)')],
    "extension/tasks.c": [
        ("plan->weight / rows_per_worker", 'plan->weight / (int) knob("rpw", rows_per_worker)'),
        ("Min(most, workers_in_memory)", 'Min(most, (int) knob("most", workers_in_memory))'),
        ("each * OWN_SHARE", "each * own"), ("task->took / CROWDING", 'task->took / knob("crowding", CROWDING)'),
        ("each * WHOLE_TABLE_SHARE", 'each * whole'), ("each * TASK_SHARE", 'each * knob("task", TASK_SHARE)'),
        ("\tdouble each = 0;", 'double each = 0; double own = knob("own", OWN_SHARE); double whole = knob("whole", WHOLE_TABLE_SHARE);'),
        ("\tDeal deal = make_tasks(", "TimestampTz t = GetCurrentTimestamp(); double sum = 0, most = 0; Deal deal = make_tasks("),
        ("\twriters = run_crew(", 'probe("deal", plan->weight, GetCurrentTimestamp() - t); t = GetCurrentTimestamp(); writers = run_crew('),
        ("\tif (writers > 0)", """probe("crew", plan->weight, GetCurrentTimestamp() - t);
            for (uint32 i = 0; i < job->tasks; i++) {
                sum += JobPart(job, Task, tasks_at)[i].took; most = Max(most, JobPart(job, Task, tasks_at)[i].took); }
            for (uint32 i = 0; i < job->tasks; i++) { Task *k = &JobPart(job, Task, tasks_at)[i]; char name[9];
                if (k->took != most) continue;
                snprintf(name, sizeof name, "@%s", get_rel_name(plan->input.segments[k->first_segment].table));
                probe(name, plan->weight, most / 1000); }
            probe("mean", plan->weight, sum / 1000 / workers); probe("longest", plan->weight, most / 1000);
            probe("us", plan->weight, sum / plan->weight); probe("w", plan->weight, writers * 1000.0); if (writers > 0)""")],
    APPLY + "FoldThreads.java": [("bytes / BYTES_PER_THREAD", 'bytes / Probe.knob("bpt", BYTES_PER_THREAD)')],
    APPLY + "Depositor.java": [
        ("job.size() < LEAST_BYTES", 'job.size() < LEAST_BYTES || Probe.knob("deposit", 1) == 0'),
        ("    try (Prep", "long t = Probe.now(); try (Prep"),
        ("name.next();", 'name.next(); if (job.size() > 3 << 20) Probe.log("L.deposit", Probe.now() - t);')],
    APPLY + "JobPreparer.java": [
        ("isLeaderIdle && ", """isLeaderIdle && (Probe.knob("early", 1) == 1
            || (Probe.knob("early", 1) == 2 && planner.reached().covers(limit.gate()))) && """),
        ("      Grant grant = latest.get();", """long t = Probe.now(); Optional<PreparedJob> job = prepared(isLeaderIdle);
            job.ifPresent(it -> Probe.log(BatchLoop.kind(it) + "prep", Probe.now() - t)); return job; }
            private Optional<PreparedJob> prepared(boolean isLeaderIdle) { Grant grant = latest.get();"""),
        ("Math.min(BATCH_BYTES, HEAP_SHARE / destination.config().copies().size())", 'Long.parseLong(System.getenv().getOrDefault("MB", "20")) << 20')],
    APPLY + "Lookahead.java": [("it.isLight()", 'it.isLight() && Probe.knob("depth", 2) == 2')],
    APPLY + "BatchLoop.java": [
        ("    writer.write(prepared, planner, latest::get);", """long t = Probe.now();
            String kind = kind(prepared); Probe.log(kind + "idle", t - ended);
            writer.write(prepared, planner, latest::get); ended = Probe.now(); Probe.log(kind + "write", ended - t);
            if (!job.barriers().isEmpty()) Probe.log("D.ddl", ended - t);
            if (kind.equals("L.")) Probe.log("L.effort", job.shares().stream().mapToLong(it -> it.changes().effort()).sum());
            job.end().filter(it -> !kind.equals("L.")).ifPresent(it -> {
              Probe.log("s.age", ended - (it.to().micros() + it.from().micros()) / 2);
              Probe.log("s.span", it.to().micros() - it.from().micros()); });"""),
        ("  private int failures;", """private int failures; private long ended = Probe.now();
            static String kind(PreparedJob it) {
              return it.job().shares().stream().mapToLong(s -> s.changes().effort()).sum() > 30000 ? "L."
                  : it.job().end().isEmpty() ? "s.1" : it.job().shares().isEmpty() ? "s.2" : "s."; }""")],
}


def patch() -> None:
    """A second argument names the one folder to patch."""
    folder = "".join(sys.argv[2:])
    if not folder:
        pathlib.Path(APPLY, "Probe.java").write_text(PROBE)
    for name, edits in ((name, edits) for name, edits in EDITS.items() if name.startswith(folder)):
        text = pathlib.Path(name).read_text()
        for old, new in edits:
            assert text.count(old) == 1, (name, old)
            text = text.replace(old, new)
        pathlib.Path(name).write_text(text)
    reset()


def reset() -> None:
    for log in LOGS:
        log.write_text("")
        log.chmod(0o666)


def show() -> None:
    """Large jobs (L) are a backlog's. A small one (s) is a whole batch, the part before the gate (1), or the commit after it (2)."""
    lines = [line.split() for log in LOGS for line in log.read_text().splitlines()]
    samples = sorted((int(each[0]), each[1], float(each[2])) for each in lines if len(each) == 3 and len(each[0]) == 13)
    large = [at for at, name, _ in samples if name == "L.write"]
    large = large[max((i + 1 for i in range(len(large) - 1) if large[i + 1] - large[i] > 8000), default=0):]
    totals: dict[str, list[float]] = defaultdict(list)
    for at, name, value in samples:
        if len(large) > 40 and large[0] <= at <= large[-1] and name.endswith(("write", "idle", "ddl")):
            totals[name].append(value / 1e6)
    print(*(f"{name} {len(each)}x {sum(each):.2f}s" for name, each in sorted(totals.items())))
    if samples:
        first, last = samples[0][0] + 14000, large[0] if totals else samples[-1][0]
        slow = [each for each in samples if first < each[0] < last and each[2] > 30000 and each[1].endswith(("write", "idle", "ddl", "crew", "lock"))]
        print(*(f"{at % 100000 / 1000:.2f}{name[1:]}={value / 1000:.0f}" for at, name, value in slow[:30]))
    for size, warm_up in ("s.", 9000), ("L.", 2000):
        own = [each for each in samples if each[1].startswith(size) and (size == "s." or each[0] >= large[0])] if large or size == "s." else []
        found: dict[int, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
        for at, name, value in own:
            if at > own[0][0] + warm_up and at % SLICE > 150:
                found[at // SLICE % len(SETTINGS)][name[2:]].append(value / 1000)
        for number, values in sorted(found.items()):
            if len(values["write"]) + len(values["2write"]) < (300 if size == "s." else 4):
                continue
            longest = {name: values.pop(name) for name in list(values) if name[0] == "@"}
            jobs = "/".join(str(len(values[each])) for each in ("write", "1write", "2write"))
            if size == "L.":
                jobs += f" rate {1000 * sum(values.pop('effort')) / (sum(values['write']) + sum(values['idle'])):.0f}"
            else:
                jobs += f" age90 {statistics.quantiles(values['age'], n=10)[-1]:.3g}"
            for name in sorted(longest, key=lambda name: -len(longest[name]))[:2]:
                jobs += f" {name}*{len(longest[name])} {statistics.median(longest[name]):.2g}"
            print(size, SETTINGS[number], jobs, *(f"{name} {statistics.median(each):.3g}" for name, each in sorted(values.items()) if len(each) > 3))
    reset()


if __name__ == "__main__":
    {"patch": patch, "show": show}[sys.argv[1]]()
