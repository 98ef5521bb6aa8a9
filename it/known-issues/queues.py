"""Open bugs of the queues and of ZooKeeper."""
from runner import *



def why(rig):
    return " ".join(rig.command("status")[1].splitlines()[:2])


def recovers(rig, query, seconds=60):
    assert rig.caught_up(seconds), f"the replica stands still: {why(rig)}"
    rig.same(query, seconds)


def small_disk(rig, megabytes):
    """Gives the node a disk of its own."""
    folder = rig.folder / "one"
    folder.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", folder], check=True)
    rig.callback(lambda: (rig.kill(), subprocess.run(["umount", "-l", folder])))
    return folder


@expected_to_fail("backlog-of-ddl-outgrows-a-listing", fails_with="stands still", race=True)
@case(config="channels = 1")
def too_many_catalogs_in_zookeeper(rig):
    """While a copy is away, every commit with DDL adds a znode. Once their names exceed ZooKeeper's megabyte, capture cannot
    list them, not even to delete them, and never starts again."""
    small_disk(rig, 2000)  # This and the long LSNs only save time: with 14 digits it takes 55,000 commits.
    rig.source.tool("pg_ctl", "-D", rig.source.folder, "stop")
    rig.source.tool("pg_resetwal", "-l", "000000011000000000000000", rig.source.folder)
    rig.source.start()
    rig.follow("".join(f"CREATE FUNCTION f{i}() RETURNS int RETURN 1;" for i in range(1000)))
    rig.goes_on()
    rig.replica.stop()
    with contextlib.closing(session(rig.source)) as source:
        for i in range(45000):
            ask(source, f"ALTER FUNCTION f{i % 1000} COST {i + 1}")
    gates = []
    while len(gates) < 3 or gates[-1] != gates[-3]:  # Until capture has read what it can.
        time.sleep(5)
        gates.append([line for line in rig.command("status")[1].splitlines() if line.startswith("Gate")])
    rig.replica.start()
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    recovers(rig, "TABLE bystander ORDER BY id", 60)


@expected_to_fail("catalog-outgrows-a-znode", fails_with="stands still")
@case()
def catalog_too_large_for_a_znode(rig):
    """The whole catalog is one znode. Once it exceeds ZooKeeper's megabyte, capture fails at the same commit for ever."""
    rig.follow()
    for table in range(40):  # Names that do not compress only save time: an ordinary schema needs thousands of tables.
        columns = ", ".join(f"c{os.urandom(31).hex()} int" for _ in range(1000))
        rig.source.sql(f"CREATE TABLE t{table} (id int PRIMARY KEY, {columns})")
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    recovers(rig, "TABLE bystander ORDER BY id", 120)


@expected_to_fail("damaged-frame-names-no-remedy", fails_with="no remedy is named", race=True)
@case()
def flipped_bit_in_the_only_queue(rig):
    """One bit of a queued frame changes on the only bookie's disk. The channel stops, as it should. The source still has
    that WAL, but nothing fetches it, and the status does not say that removing the data directory would."""
    rig.follow("CREATE TABLE a (id int PRIMARY KEY, note text)")
    rig.goes_on()
    rig.replica.stop()
    for row in ("1, 'needle-needle'", "2, 'hay'"):
        rig.source.sql(f"INSERT INTO a VALUES ({row})")
        time.sleep(4)
    rig.kill()
    for file in (rig.folder / "one" / "queue").rglob("*.log"):
        file.write_bytes(file.read_bytes().replace(b"needle-needle", b"needle-neeele"))
    rig.replica.start()
    rig.start()
    if not rig.caught_up(45):
        status = rig.command("status")[1]
        assert "data director" in status, f"the replica stands still, and no remedy is named: {status.splitlines()[1:4]}"
        rig.kill()
        shutil.rmtree(rig.folder / "one")
        rig.start()
    recovers(rig, "TABLE a ORDER BY id", 45)
