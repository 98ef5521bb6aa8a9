import struct
from runner import *


class OneQueueCut:
    """A proxy in front of the bookie. While `queue` is set, it swallows the frames of that channel."""

    def __init__(self, rig):
        self.queue = None
        text = rig.config.read_text()
        self.bookie = int(text.rpartition("port = ")[2]) + 1
        self.listener = socket.create_server(("127.0.0.1", free_ports()))
        # Only with a second node in the file is the bookie reached at its queue-address.
        text = text.replace("[nodes.one]", f'[nodes.spare]\nroles = ["apply"]\nport = {free_ports(5)}\n[nodes.one]')
        rig.config.write_text(f'{text}queue-address = "127.0.0.1:{self.listener.getsockname()[1]}"\n')
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self):
        while True:
            client = self.listener.accept()[0]
            with contextlib.suppress(OSError):
                server = socket.create_connection(("127.0.0.1", self.bookie))
                for ends in ((client, server, True), (server, client, False)):
                    threading.Thread(target=self.forward, args=ends, daemon=True).start()
                continue
            client.close()

    def forward(self, sender, receiver, requests):
        with contextlib.suppress(OSError), sender, receiver, sender.makefile("rb") as incoming:
            while len(size := incoming.read(4)) == 4:
                body = incoming.read(int.from_bytes(size, "big"))
                # An add request: header, key, the entry's header and checksum, the frame's version, flag and queue.
                if not (requests and body[1] == 1 and len(body) > 66 and struct.unpack_from(">i", body, 62)[0] == self.queue):
                    receiver.sendall(size + body)
            receiver.shutdown(socket.SHUT_RDWR)


def megabytes(folder):
    return int(subprocess.run(["du", "-sm", folder], capture_output=True, text=True).stdout.split()[0])


@expected_to_fail("frames-above-the-gate-keep-the-disk-full", fails_with="stands still")
@case(config='channels = 2\nplan."public.bystander" = 0\nplan."public.bulk" = 1')
def frames_above_the_gate_keep_the_disk_full(rig):
    """One channel's frames take the disk down to the reserve, while another channel lacks one small frame. With that frame
    they could all be applied and trimmed, but the bookie does not take it."""
    disk = rig.folder / "one"
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1000m", "tmpfs", disk], check=True)
    rig.callback(lambda: (rig.kill(), subprocess.run(["umount", "-l", disk])))
    cut = OneQueueCut(rig)
    rig.follow("CREATE TABLE bulk (pad text)")
    cut.queue = 0
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    rig.source.sql("DO $$ BEGIN FOR i IN 1..300 LOOP INSERT INTO bulk SELECT repeat('x', 4000) FROM generate_series(1, 100); COMMIT; END LOOP; END $$")
    deadline = time.monotonic() + 120
    while megabytes(disk / "queue" / "ledgers") < 100:
        assert time.monotonic() < deadline, "the frames were not queued"
        time.sleep(0.2)
    rig.kill()
    # The node has room for 60 MB: much more than it needs with empty queues.
    reserve = (shutil.disk_usage(disk).free >> 20) + megabytes(disk) - 60
    rig.config.write_text(f'queue.reserve = "{reserve}MB"\n{rig.config.read_text()}')
    cut.queue = None
    rig.start()
    assert rig.caught_up(20), "the replica stands still: " + " ".join(rig.command("status")[1].splitlines()[:2])
