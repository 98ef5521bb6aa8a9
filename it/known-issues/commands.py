from runner import *


@expected_to_fail("pg-upgrade-loses-the-old-replica-identities", fails_with="keeps REPLICA IDENTITY FULL")
@case()
def destroy_after_pg_upgrade(rig):
    """The source is upgraded with Tidemark's objects in it, and they are destroyed afterwards."""
    identity = "SELECT relreplident FROM pg_class WHERE relname = 'keyless'"
    rig.follow("CREATE TABLE keyless (x int)")
    rig.kill()
    source, new = rig.source, Path(f"{rig.source.folder}.new")
    assert source.sql(identity) == [("f",)], "the set-up has failed"
    source.tool("pg_ctl", "-D", source.folder, "-m", "fast", "stop")
    source.tool("initdb", "-D", new, "-A", "trust", "--no-sync", "-E", "UTF8", "--locale=C.utf8")
    for name in ("postgresql.conf", "pg_hba.conf"):
        shutil.copyfile(source.folder / name, new / name)
    subprocess.run([source.binaries / "pg_upgrade", "-b", source.binaries, "-d", source.folder, "-D", new, "--no-sync"],
                   user="postgres", cwd=new, capture_output=True, check=True)
    source.folder = new
    source.start()
    code, said = rig.command("destroy", "--yes")
    assert code == 0, said
    assert source.sql(identity) == [("d",)], "the table keeps REPLICA IDENTITY FULL"


@expected_to_fail("pg-upgrade-refuses-a-replica", fails_with="reg[*] data types")
@case()
def pg_upgrade_of_the_replica(rig):
    """The replica's server is to get a new major release."""
    rig.follow()
    rig.kill()
    replica, new = rig.replica, Path(f"{rig.replica.folder}.new")
    replica.tool("pg_ctl", "-D", replica.folder, "-m", "fast", "stop")
    replica.tool("initdb", "-D", new, "-A", "trust", "--no-sync", "-E", "UTF8", "--locale=C.utf8")
    done = subprocess.run([replica.binaries / "pg_upgrade", "--check", "-b", replica.binaries, "-d", replica.folder, "-D", new],
                          user="postgres", cwd=new, capture_output=True, text=True)
    assert done.returncode == 0, " ".join(done.stdout.split())
