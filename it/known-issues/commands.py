import socket
import struct
from runner import *


@expected_to_fail("superuser-can-still-change-the-old-source", fails_with="has committed on the old source")
@case()
def superuser_creates_a_table_on_the_old_source(rig):
    """After a planned promotion, a superuser connects to the old source and overrides its read-only default."""
    rig.follow()
    code, said = rig.command("promote", "--yes")
    assert code == 0, said
    failure = attempt(rig.source, "BEGIN READ WRITE; CREATE TABLE latecomer AS SELECT 1; COMMIT")
    assert isinstance(failure, str), "a superuser has committed on the old source"


@expected_to_fail("cluster-without-tls-trusts-local-users", fails_with="has read a row")
@case()
def local_user_reads_the_queues_of_a_cluster(rig):
    """Without [tls], whoever can connect to a queue node's loopback port reads its rows, with no secret."""
    rig.follow("CREATE TABLE cards (id int PRIMARY KEY, number text)")
    rig.source.sql("INSERT INTO cards VALUES (1, 'CARD-4111-1111')")
    rig.goes_on()
    port, seen = int(re.search(r"^port = (\d+)", rig.config.read_text(), re.M)[1]) + 1, b""
    for ledger in range(16):
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", port), 5) as bookie:
            bookie.sendall(b"".join(struct.pack(">iBBHqq", 20, 2, 2, 0, ledger, entry) for entry in range(50)))
            bookie.settimeout(1)
            while chunk := bookie.recv(1 << 20):
                seen += chunk
    assert b"CARD-4111-1111" not in seen, "a client without a secret has read a row"


@expected_to_fail("verify-does-not-read-indexes", fails_with="verify has found no difference")
@case()
def verify_misses_a_damaged_gin_index(rig):
    """An index of the replica is not kept up to date for one row."""
    rig.follow("CREATE TABLE cards (id int PRIMARY KEY, holder jsonb); CREATE INDEX ON cards USING gin (holder)")
    ready = "UPDATE pg_index SET indisready = %s WHERE pg_get_indexdef(indexrelid) ~ 'current_cards.*holder' RETURNING 1"
    deadline = time.monotonic() + 30
    while not rig.replica.sql(ready % "false"):
        assert time.monotonic() < deadline, "the replica has no such index"
        time.sleep(0.1)
    rig.source.sql("INSERT INTO cards VALUES (1, '[7]')")
    rig.goes_on()
    rig.replica.sql(ready % "true")
    assert not rig.replica.sql("SET enable_seqscan = off; SELECT * FROM cards WHERE holder @> '[7]'"), "the index is whole"
    assert rig.command("verify")[0] == 1, "verify has found no difference"
