#!/usr/bin/env python3
"""Installs Keycloak on an empty PostgreSQL source, without Tidemark and with it. See README.md."""
import argparse
import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.parse
import urllib.request
from pathlib import Path

KEYCLOAK = "26.7.3"
TIDEMARK = Path(__file__).resolve().parents[3] / "tidemark"
TIMEOUT_SECONDS = 600
USERS = 20
# PostgreSQL refuses to run as root.
SERVER_USER = "postgres" if os.geteuid() == 0 else None
TABLES = """SELECT format('%I.%I', schemaname, tablename) FROM pg_tables
            WHERE schemaname = 'public' ORDER BY 1"""


def run(*command, **options):
    done = subprocess.run([str(word) for word in command], text=True, stdin=subprocess.DEVNULL,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, **options)
    if done.returncode != 0:
        raise RuntimeError(f"{command} exited with {done.returncode}:\n{done.stdout}")
    return done.stdout.strip()


def sql(uri, statement):
    return run("psql", "-XAtq", uri, "-c", statement)


def wait_for(condition, process):
    """Returns how long it took. A refused connection or query counts as "not yet"."""
    began = time.monotonic()
    problem = None
    while process.poll() is None and time.monotonic() - began < TIMEOUT_SECONDS:
        try:
            if condition():
                return time.monotonic() - began
        except (OSError, RuntimeError) as e:
            problem = e
        time.sleep(0.1)
    raise RuntimeError(f"gave up waiting for {process.args[0]}: {problem}")


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


@contextlib.contextmanager
def postgres(binaries, folder):
    port = free_port()
    as_server = {"user": SERVER_USER, "cwd": "/"}
    run(binaries / "initdb", "-D", folder, "-U", "postgres", "-A", "trust", "-E", "UTF8", "--locale=C", **as_server)
    settings = f"-p {port} -h 127.0.0.1 -k '' -c wal_level=logical"
    run(binaries / "pg_ctl", "-D", folder, "-l", f"{folder}.log", "-o", settings, "start", **as_server)
    try:
        yield f"postgresql://postgres@127.0.0.1:{port}/postgres"
    finally:
        run(binaries / "pg_ctl", "-D", folder, "-m", "immediate", "stop", **as_server)


@contextlib.contextmanager
def background(log, *command, **options):
    with open(log, "w") as out:
        process = subprocess.Popen([str(word) for word in command], stdin=subprocess.DEVNULL, stdout=out, stderr=out, **options)
    try:
        yield process
    except BaseException:
        print(f"The end of {log.name}:\n{log.read_text()[-3000:]}", file=sys.stderr)
        raise
    finally:
        process.terminate()
        process.wait()


def unpack_keycloak(folder):
    run("mvn", "-B", "-q", "dependency:copy", f"-Dartifact=org.keycloak:keycloak-quarkus-dist:{KEYCLOAK}:tar.gz",
        f"-DoutputDirectory={folder}", cwd=folder)
    with tarfile.open(next(folder.glob("*.tar.gz"))) as archive:
        archive.extractall(folder)
    launcher = folder / f"keycloak-{KEYCLOAK}/bin/kc.sh"
    run(launcher, "build", "--db=postgres")
    return launcher


def request(url, data=None, headers={}):
    without_proxy = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with without_proxy.open(urllib.request.Request(url, data, headers), timeout=60) as answer:
        return answer.read()


def log_in(base, realm, user):
    form = {"grant_type": "password", "client_id": "admin-cli", "username": user, "password": "password"}
    answer = request(f"{base}/realms/{realm}/protocol/openid-connect/token", urllib.parse.urlencode(form).encode())
    return json.loads(answer)["access_token"]


def use_keycloak(base):
    """Creates a realm and its users, and logs each of them in."""
    def create(path, body):
        headers = {"Authorization": "Bearer " + log_in(base, "master", "admin"), "Content-Type": "application/json"}
        request(f"{base}/admin/{path}", json.dumps(body).encode(), headers)

    create("realms", {"realm": "bank", "enabled": True, "eventsEnabled": True})
    for name in (f"user{number}" for number in range(USERS)):
        create("realms/bank/users", {"username": name, "enabled": True, "firstName": name, "lastName": name,
                                     "email": f"{name}@example.com", "credentials": [{"type": "password", "value": "password"}]})
        log_in(base, "bank", name)


def catch_up(source, replica, tidemark):
    """Returns the seconds until the replica has all that the source has now, and every table can be read."""
    end = sql(source, "SELECT pg_logical_emit_message(true, 'experiment', '')")
    reads = "".join(f"SELECT FROM {table} LIMIT 1;" for table in sql(source, TABLES).split())
    query = f"{reads} SELECT tidemark.consistent_lsn() >= '{end}'"
    return wait_for(lambda: sql(replica, query).endswith("t"), tidemark)


def trial(launcher, binaries, folder, replicated, frozen):
    with contextlib.ExitStack() as running:
        source = running.enter_context(postgres(binaries, folder / "source"))
        sql(source, "CREATE ROLE keycloak LOGIN; GRANT CREATE ON SCHEMA public TO keycloak")
        if replicated:
            replica = running.enter_context(postgres(binaries, folder / "replica"))
            data = ["--data-dir", folder / "tidemark"]
            tidemark = running.enter_context(
                background(folder / "tidemark.log", TIDEMARK, "run", "--source", source, "--replica", replica, *data))
            catch_up(source, replica, tidemark)
            running.callback(tidemark.send_signal, signal.SIGCONT)
            if frozen:
                tidemark.send_signal(signal.SIGSTOP)

        start = sql(source, "SELECT pg_current_wal_insert_lsn()")
        port = free_port()
        base = f"http://127.0.0.1:{port}"
        keycloak = running.enter_context(background(
            folder / "keycloak.log", launcher, "start", "--optimized", "--cache=local", "--hostname-strict=false",
            "--http-enabled=true", "--http-host=127.0.0.1", f"--http-port={port}",
            "--db-url=jdbc:" + source.replace("postgres@", ""), "--db-username=keycloak",
            "--bootstrap-admin-username=admin", "--bootstrap-admin-password=password"))
        figures = {"start_s": wait_for(lambda: log_in(base, "master", "admin"), keycloak)}
        figures["migrations_s"] = float(sql(source, "SELECT extract(epoch FROM max(dateexecuted) - min(dateexecuted)) FROM databasechangelog"))
        figures["wal_mb"] = float(sql(source, f"SELECT (pg_current_wal_insert_lsn() - '{start}') / 1e6"))
        figures["tables"] = len(sql(source, TABLES).split())
        if replicated:
            tidemark.send_signal(signal.SIGCONT)
            figures["catch_up_s"] = catch_up(source, replica, tidemark)
        use_keycloak(base)
        if replicated:
            catch_up(source, replica, tidemark)
            figures["users_on_replica"] = int(sql(replica, "SELECT count(*) FROM user_entity WHERE username LIKE 'user%'"))
            assert figures["users_on_replica"] == USERS
            figures["tables_copied_again"] = (folder / "tidemark.log").read_text().count(" again in ")
            figures["verify"] = run(TIDEMARK, "verify", *data).splitlines()[-1]
        return {name: round(value, 1) if isinstance(value, float) else value for name, value in figures.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binaries", type=Path, help="the folder with PostgreSQL's initdb and pg_ctl")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--frozen", action="store_true", help="freeze Tidemark during the installation, so that only its triggers cost time")
    options = parser.parse_args()
    run(TIDEMARK, "--version")  # Builds it.
    with tempfile.TemporaryDirectory(prefix="keycloak-") as scratch:
        os.chmod(scratch, 0o755)
        launcher = unpack_keycloak(Path(scratch))
        for replicated in [False, True] * options.runs:
            folder = Path(tempfile.mkdtemp(dir=scratch))
            if SERVER_USER:
                shutil.chown(folder, SERVER_USER)
            print("with Tidemark" if replicated else "without", trial(launcher, options.binaries, folder, replicated, options.frozen), flush=True)


if __name__ == "__main__":
    main()
