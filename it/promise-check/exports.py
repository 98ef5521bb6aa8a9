"""Exports a site, restores the script into an empty server on the client's machine, and records what that holds."""
import contextlib
import itertools
import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from common import CALENDAR, Connection, Recorder, SqlError, parse_lsn
from layout import Layout
from machines import AS_POSTGRES, sh
from readers import all_tables, digest_query

ports = itertools.count(5433)


def export(layout: Layout, notes: Recorder, tidemark: Callable[..., dict[str, Any]], site: str, cutoff: str | None, last: bool) -> None:
    port = next(ports)
    script = layout.box / f"export-{port}.sql"
    excluded = ["bank.closable"] * (not last)  # It is closed at one cut-off in eight.
    excluded += ["ledger.*"] * layout.is_bank  # Restoring it would take minutes.
    result = tidemark("export", "--json", "--site", site, "--file", str(script), *(["--as-of", cutoff] if cutoff else []),
                      *(f"--exclude={table}" for table in excluded))
    mode = script.stat().st_mode & 0o777 if script.exists() else None
    notes.add("exported", site=site, cutoff=cutoff, last=last, mode=mode, **result)
    if result["code"] == 0:
        notes.add("restored", site=site, cutoff=cutoff, lsn=parse_lsn(json.loads(result["output"])["lsn"]), start=result["start"],
                  **restore(layout, script, port, excluded))


def restore(layout: Layout, script: Path, port: int, excluded: list[str]) -> dict[str, Any]:
    postgres, data, uri = layout.box / f"pg{layout.source_pg}", layout.box / f"archive-{port}", f"postgresql://postgres@127.0.0.1:{port}/bank"
    sh("cp", "-a", postgres / "template", data)
    server = subprocess.Popen([*AS_POSTGRES, postgres / "bin/postgres", "-D", data, "-p", str(port)], stderr=subprocess.DEVNULL, cwd="/")
    try:
        with contextlib.closing(Connection(uri, 60)) as archive:
            for _ in range(300):
                with contextlib.suppress(SqlError):
                    archive.query("select")
                    break
                time.sleep(0.2)
            psql = subprocess.run(["psql", "-qX", "-v", "ON_ERROR_STOP=1", "-f", script, uri], capture_output=True, text=True, timeout=200)
            if psql.returncode:
                return {"failure": psql.stderr[-400:]}
            counts = archive.value("select array_agg(v order by id) from bank.tellers")
            digests = [[table, archive.value(digest_query(table, "export")) if archive.value(f"select to_regclass('{table}')") else None]
                       for table in all_tables(counts[CALENDAR]) if table not in excluded]
            days = archive.value("select array[day, reports.day()] from reports.today") if layout.has_reports else []
            fresh = archive.value("select nextval(pg_get_serial_sequence('bank.journal', 'serial')) > coalesce(max(serial), 0) from bank.journal")
            return {"failure": None, "counts": counts, "digests": digests, "days": days, "fresh": fresh}
    except SqlError as error:
        return {"failure": str(error)}
    finally:
        server.send_signal(3)
        server.wait()
        sh("rm", "-r", data, script)
