"""record.py SETTINGS: runs the writers and readers on the client's machine, and takes the other machines' notes of what they did."""
import http.server
import json
import multiprocessing
import os
import random
import sys
import threading
import traceback
from functools import partial

import common
import readers
import writers
from common import Connection, Recorder, digest_columns
from layout import Layout
from readers import Reader


def run_threads(layout, name, make_tasks):
    recorder = Recorder(layout.record / f"{name}.jsonl")

    def guarded(task):
        try:
            task()
        except BaseException:
            recorder.add("harness_failure", trace=traceback.format_exc())

    for task in make_tasks(layout, recorder):
        threading.Thread(target=guarded, args=[task]).start()


def transfer_tasks(numbers, layout, recorder):
    return [writers.Transfers(layout, recorder, number).run for number in numbers]


def other_writer_tasks(layout, recorder):
    kinds = {
        common.MIGRATIONS: writers.Migrations, common.SCRATCH_A: writers.ScratchTables, common.SCRATCH_B: writers.ScratchTables,
        common.CALENDAR: writers.Calendar, common.BATCHES: writers.Batches, common.CLOSER: writers.Closer,
        common.WAITS_IN_SQL: partial(writers.ReadsOwnWrites, by_command=False),
        common.WAITS_BY_COMMAND: partial(writers.ReadsOwnWrites, by_command=True),
    }
    return [kind(layout, recorder, number).run for number, kind in kinds.items()]


def reader_tasks(site, layout, recorder):
    servers = layout.readable[site]

    def task(servers, step, pause, timeout=20):
        return partial(Reader(layout, recorder, site, servers, timeout).repeat, step, pause)

    tasks = [task(servers, Reader.probe, 0.02, timeout=2),
             task(servers, lambda reader: reader.watch_closed("bank.closable"), 0.3, timeout=3),
             task(servers, lambda reader: reader.watch_closed(random.choice(common.BOOKS)), 0.1, timeout=3)]
    # These stay on their server, whether it is active, spare or cut off.
    for server in servers:
        tasks += [task([server], Reader.transfers, 0.05), task([server], Reader.transfers, 0.05), task([server], Reader.parents, 0.5),
                  task([server], Reader.transient_tables, 0.1), task([server], Reader.large_tables, 1),
                  task([server], Reader.long_report, 1)]
    return tasks


def watcher_tasks(layout, recorder):
    tasks = [partial(readers.watch_server, layout, recorder, name) for servers in layout.servers.values() for name in servers]
    tasks += [partial(readers.watch_status, layout, recorder, node) for node in layout.gates]
    return tasks + [partial(readers.watch_source, layout, recorder)]


def take_notes(layout, recorder):
    class Notes(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            recorder.add(**json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    http.server.ThreadingHTTPServer((layout.hosts["client"], layout.port("client")), Notes).serve_forever()


def main(layout):
    os.makedirs(layout.record)
    recorder, source = Recorder(layout.record / "notes.jsonl"), Connection(layout.uri("source"), 60)
    recorder.add("initial", digests={
        table: source.value(f"select digest_of('{table}', $${digest_columns(table)}$$, 'true')") for table in readers.all_tables(0)})
    source.close()
    groups = {"transfers-0": partial(transfer_tasks, common.TRANSFERS[::2]),
              "transfers-1": partial(transfer_tasks, common.TRANSFERS[1::2]),
              "writers": other_writer_tasks, "watchers": watcher_tasks}
    groups.update({f"readers-{site}": partial(reader_tasks, site) for site in layout.readable})
    for name, make_tasks in groups.items():
        multiprocessing.Process(target=run_threads, args=[layout, name, make_tasks]).start()
    take_notes(layout, recorder)


if __name__ == "__main__":
    main(Layout(sys.argv[1]))
