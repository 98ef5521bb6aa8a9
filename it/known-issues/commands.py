import socket
import struct
from runner import *


@expected_to_fail("superuser-can-write-on-the-old-source", fails_with="has committed on the old source")
@case()
def superuser_commits_on_the_old_source(rig):
    """After a planned promotion, a superuser connects to the old source and overrides its read-only default."""
    rig.follow()
    code, said = rig.command("promote", "--yes")
    assert code == 0, said
    failure = attempt(rig.source, "BEGIN READ WRITE; INSERT INTO bystander DEFAULT VALUES; COMMIT")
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
