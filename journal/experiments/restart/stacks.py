#!/usr/bin/env python3
"""Shows what each thread of a node did during its start. An agent would keep the JVM from using its archive of classes.

    stacks.py patch     makes each node of the checkout in the current folder sample its threads every 25 ms, into /tmp/stacks
    stacks.py show [MILLISECONDS [THREADS]]     lists the last start's steps that took at least so long

A step is the innermost method of Tidemark's, with its caller. "~" marks one that mostly slept.
"""
import collections
import pathlib
import re
import sys

FOLDER = pathlib.Path("/tmp/stacks")
MAIN = pathlib.Path("node/src/main/java/tidemark/node/command/cli/Tidemark.java")
SAMPLER = """WarmUp.node();
      Thread sampler = new Thread(() -> {
        long began = java.lang.management.ManagementFactory.getRuntimeMXBean().getStartTime();
        java.util.List<Object[]> all = new java.util.ArrayList<>();
        new java.io.File("/tmp/stacks").mkdirs();
        try (var out = new java.io.PrintWriter("/tmp/stacks/" + began)) {
          for (long at = 0; at < Long.parseLong(System.getenv().getOrDefault("SAMPLED", "9000")); Thread.sleep(25)) {
            at = System.currentTimeMillis() - began;
            all.add(new Object[] {at, Thread.getAllStackTraces()});
          }
          for (Object[] one : all) {
            ((java.util.Map<?, ?>) one[1]).forEach((thread, stack) -> {
              StringBuilder line = new StringBuilder().append(one[0]).append('|').append(((Thread) thread).getName());
              for (StackTraceElement it : (StackTraceElement[]) stack) line.append('|').append(it.getClassName()).append('.').append(it.getMethodName());
              out.println(line);
            });
          }
        } catch (Exception e) { throw new IllegalStateException(e); }
      });
      sampler.setDaemon(true);
      sampler.start();"""
ASLEEP = re.compile(r"park|[pP]oll|wait|sleep|\.accept|Wait")


def show(least: int, threads: str) -> None:
    samples: dict[str, list[tuple[int, str, bool]]] = collections.defaultdict(list)
    for line in max(path for path in FOLDER.iterdir() if path.stat().st_size).read_text().splitlines():
        millis, thread, *frames = line.split("|")
        own = [it for it in frames if it.startswith("tidemark") and not re.search(r"\.base\.|Lambda|lambda|ZooKeeperSession", it)]
        names = [".".join(it.split(".")[-2:]) for it in (own or [it for it in frames if it.startswith("org.")])[:2]]
        if names and re.search(threads, thread):
            samples[thread].append((int(millis), " < ".join(names), bool(ASLEEP.search(frames[0]))))
    steps = []
    for thread, each in samples.items():
        first = 0
        for i in range(1, len(each)):
            if each[i][1] != each[first][1]:
                asleep = sum(it[2] for it in each[first:i]) * 2 > i - first
                steps.append((each[first][0], each[i][0] - each[first][0], re.sub(r"\d+", "", thread), "~" * asleep + each[first][1]))
                first = i
    shown: dict[tuple[str, str], int] = {}
    for at, took, thread, place in sorted(steps):
        if took >= least and at > shown.get((thread, place), -1):
            shown[thread, place] = at + took
            print(at, f"+{took}", thread[:14], place)


if sys.argv[1] == "patch":
    MAIN.write_text(MAIN.read_text().replace("WarmUp.node();", SAMPLER))
else:
    show(int(sys.argv[2]) if sys.argv[2:] else 100, "".join(sys.argv[3:]))
