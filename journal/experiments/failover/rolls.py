#!/usr/bin/env python3
"""Runs the bench on `core` behind two heads, and prints what each server did around each schema change.

    rolls.py [OPTION OF ./tidemark bench]...

A line has the seconds since the source's first statement, the server, and an event: a statement that took 20 ms, a pause
of 30 ms between two statements of a head's transaction, an error, or the end of a standstill of the server's LSN.
"""
import datetime
import glob
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time

LINE = re.compile(r"(\S+ \S+) UTC (\d+) \[(.*?)\] (\w+): +(?:duration: (\S+) ms +(\w+)[^:]*: )?(.*)")
Event = tuple[float, str, str]


def psql(port: str, *statements: str) -> list[str]:
    return ["psql", "-qXAt", "-h", "127.0.0.1", "-p", port, "-U", "postgres", "-d", "bank",
            *(part for statement in statements for part in ("-c", statement))]


def servers(scratch: str) -> dict[str, tuple[str, str]]:
    """By name, each server's port and folder. Empty until a head answers."""
    found = {}
    for file in glob.glob(f"{scratch}/tidemark-cluster-*/cluster.toml"):
        for role, line in re.findall(r"^(source|shards|heads) = (.*)", open(file).read(), re.MULTILINE):
            for number, port in enumerate(re.findall(r":(\d+)/", line)):
                found.update({f"{role[:2]}{number}": (port, os.path.dirname(os.path.dirname(pid)))
                              for pid in glob.glob(f"{scratch}/tidemark-postgres-*/data/postmaster.pid")
                              if open(pid).read().split("\n")[3] == port})
    ready = "he0" in found and subprocess.run(
        psql(found["he0"][0], "SELECT FROM accounts LIMIT 1"), capture_output=True).returncode == 0
    return found if ready else {}


def logged(name: str, path: str) -> list[Event]:
    events = []
    last: dict[str, float] = {}
    for match in filter(None, map(LINE.match, open(path, errors="replace"))):
        stamp, pid, client, level, millis, kind, text = match.groups()
        at = datetime.datetime.fromisoformat(stamp + "+00:00").timestamp()
        took, text, client = float(millis or 0), text.strip().replace("tidemark_data.", "")[:36], client.removeprefix("tidemark ")
        if name == "so0":
            if re.search("(ALTER|CREATE) (TABLE|INDEX|TYPE)", text) and kind in (None, "execute") and level == "LOG":
                events.append((at - took / 1000, name, f"{took:.0f} {text}"))
        elif level in ("ERROR", "FATAL") and "not serving" not in text:
            events.append((at, name, f"{client} ! {text}"))
        elif took >= (150 if client in ("checker", "reader", "collect", "health") else 20) and "COMMIT" not in text:
            events.append((at, name, f"{client} {took:.0f} {text}"))
        if client == "head" and level == "LOG":
            if pid in last and at - took / 1000 - last[pid] > 0.03:
                events.append((at, name, f"pause {(at - last[pid]) * 1000 - took:.0f} before {text}"))
            if kind == "execute" and text in ("BEGIN", "COMMIT", "ROLLBACK"):
                events.append((at, name, text))
            if text == "BEGIN" or pid in last:
                last[pid] = at
            if kind == "execute" and text in ("COMMIT", "ROLLBACK"):
                last.pop(pid, None)
    return events


def standstills(name: str, path: str) -> list[Event]:
    events = []
    since, last = 0.0, ""
    for at, lsn in re.findall(r"^([0-9.]+)\|(\d+)$", open(path).read(), re.MULTILINE):
        if lsn != last:
            if last and float(at) - since > 0.12:
                events.append((float(at), name, f"STILL {(float(at) - since) * 1000:.0f}"))
            since, last = float(at), lsn
    return events


def main(options: list[str]) -> None:
    scratch = tempfile.mkdtemp(dir=os.environ.get("TIDEMARK_TMPDIR"))
    os.chmod(scratch, 0o777)
    started = time.time()
    bench = subprocess.Popen(
        ["./tidemark", "bench", "--json", "--source", "postgres", "--workload", "core", "--peers", "none", "--phases", "lag",
         "--copies", "2", *options],
        stdout=open(f"{scratch}/out", "w"), stderr=subprocess.STDOUT, env={**os.environ, "TIDEMARK_TMPDIR": scratch})
    while not (found := servers(scratch)) and bench.poll() is None:
        time.sleep(1)
    print(f"ready after {time.time() - started:.0f} s")
    watchers = []
    with open(f"{scratch}/watch", "w") as script:
        script.write("SELECT extract(epoch FROM clock_timestamp()), tidemark.lsn() \\watch 0.01\n")
    for name, (port, folder) in found.items():
        os.link(f"{folder}/postgres.log", f"{scratch}/{name}.log")
        subprocess.run(psql(port, "SET default_transaction_read_only = off", "ALTER SYSTEM SET log_line_prefix = '%m %p [%a] '",
                            "ALTER SYSTEM SET log_parameter_max_length = 0", "ALTER SYSTEM SET log_min_messages = error",
                            f"ALTER SYSTEM SET log_min_duration_statement = {dict(he=0, sh=20, so=5)[name[:2]]}",
                            "SELECT pg_reload_conf()"), capture_output=True)
        if name != "so0":
            watchers.append(subprocess.Popen([*psql(port), "-f", f"{scratch}/watch"], stdout=open(f"{scratch}/{name}.lsn", "w"),
                                             stderr=subprocess.DEVNULL))
    bench.wait()
    for watcher in watchers:
        watcher.kill()
    events = sorted(event for name in found for event in logged(name, f"{scratch}/{name}.log")
                    + (standstills(name, f"{scratch}/{name}.lsn") if name != "so0" else []))
    began = 0.0
    for at, name, text in events:
        if name == "so0" and at - began > 10:
            began = at
        if at - began < 10:
            print(f"{at - began:.2f} {name} {text}")
    last = open(f"{scratch}/out").read().rstrip().rpartition("\n")[2]
    if last.startswith("{"):
        result = json.loads(last)["results"]["tidemark"]
        print("worst ms of each second", *(round(second["max_ms"]) for second in result["lag"]["timeline"]))
        print(*(f"{key} {result[key]}" for key in ("violations", "reads_checked", "reads_refused")),
              *(f"{key} {result['lag'][key]}" for key in ("p50_ms", "p99_ms", "max_ms", "seconds_above_1s")))
    else:
        print("FAILED", last)
    shutil.rmtree(scratch)


if __name__ == "__main__":
    main(sys.argv[1:])
