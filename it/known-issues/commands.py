from runner import *


@expected_to_fail("without-tls-another-user-can-pose-as-a-stopped-node", fails_with="has asked another user's process for a session")
@case()
def another_user_poses_as_a_stopped_node(rig):
    """Without [tls], a node takes whoever listens on a stopped node's port for its ZooKeeper server, or its bookie."""
    port = free_ports(5)
    text = rig.config.read_text().replace('"coordination", ', "")
    rig.config.write_text(f'{text}\n[nodes.two]\nroles = ["coordination"]\nport = {port}\n')
    listen = f"""import socket
server = socket.create_server(("127.0.0.1", {port + 2}))
server.settimeout(50)
print(flush=True)
while not server.accept()[0].recv(1):
    pass"""
    with subprocess.Popen(["/usr/bin/python3", "-c", listen], user="postgres", cwd="/", stdout=subprocess.PIPE) as impostor:
        impostor.stdout.readline()
        rig.start()
        assert impostor.wait() != 0, "the node has asked another user's process for a session"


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
