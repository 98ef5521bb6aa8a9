from runner import *


@expected_to_fail("lag-fell-to-zero-while-the-replica-stood-still", fails_with=r"though a commit has been missing")
@case()
def lag_falls_to_zero_while_the_replica_stands_still(rig):
    """The walsender sends nothing, and the source's flushed WAL ends on a page's boundary. The status says `following`, 0 ms behind."""
    rig.follow("CREATE TABLE notes (id serial PRIMARY KEY, note text)")
    rig.goes_on()
    (walsender,), = rig.source.sql("SELECT active_pid FROM pg_replication_slots WHERE NOT temporary")
    os.kill(walsender, signal.SIGSTOP)
    rig.callback(os.kill, walsender, signal.SIGCONT)
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    committed, writer, done = time.monotonic(), left_open(rig, "BEGIN"), threading.Event()
    rig.callback(done.set)

    def write():
        """With no commit, only the WAL writer flushes, and it flushes whole pages."""
        while not done.wait(0.1):
            attempt(writer, "INSERT INTO notes (note) VALUES (repeat('x', 1500)), (repeat('x', 1500))")
    threading.Thread(target=write, daemon=True).start()
    while (missing := time.monotonic() - committed) < 20:
        status = json.loads(rig.command("status", "--json")[1])
        assert missing < 5 or status["state"] != "following", f"\"{status['summary']}\", though a commit has been missing for {missing:.0f} s"
