"""Open bugs of a replica's dump."""
from runner import *


@expected_to_fail("a-plain-roles-dump-with-its-database-restores-nothing", fails_with="read-only transaction")
@case()
def plain_roles_dump_with_its_database_restores_nothing(rig):
    """Tidemark's role on the replica is no superuser. The dump is restored with --create, as pg_dumpall's script does too."""
    server = rig.replica.uri.rsplit("/", 1)[0]
    rig.replica.sql("CREATE ROLE plain LOGIN")
    rig.replica.sql("CREATE DATABASE bank OWNER plain")
    rig.config.write_text(rig.config.read_text().replace(rig.replica.uri, server.replace("postgres@", "plain@") + "/bank"))
    rig.replica.uri = server + "/bank"
    rig.follow()
    rig.kill()
    dump = rig.folder / "replica.dump"
    subprocess.run([f"{PGBIN}/pg_dump", "--format=custom", "--file", dump, rig.replica.uri], check=True)
    subprocess.run([f"{PGBIN}/psql", server + "/postgres", "-qc", "DROP DATABASE bank WITH (FORCE)"], check=True)
    done = subprocess.run([f"{PGBIN}/pg_restore", "--create", "--dbname", server + "/postgres", dump], capture_output=True, text=True)
    assert done.returncode == 0, f"nothing is restored: {done.stderr[:300]}"
