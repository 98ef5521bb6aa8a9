"""Open bugs of heads, shards and the status."""
from cluster import *



def watch(server, query, seconds, stop=lambda answer: False, pause=0.02):
    """The distinct answers to a query, in the order in which they came. Errors are strings."""
    answers, deadline = [], time.monotonic() + seconds
    while time.monotonic() < deadline:
        answer = attempt(server, query)
        if answer not in answers[-1:]:
            answers.append(answer)
        if not isinstance(answer, str) and stop(answer):
            break
        time.sleep(pause)
    return answers


def refuse(machine, rule):
    sh(*machine.inside, "nft", "add table ip cut; add chain ip cut in { type filter hook input priority 0; };"
                               f"add rule ip cut in {rule}")


@expected_to_fail("ready-while-no-read-is-answered", fails_with=r"/readyz says \(200")
@case(Cluster, **TWO_SHARDS)
def ready_while_the_head_reaches_no_copy(rig):
    """The head cannot connect to a shard, though the gate can. Every read fails, and the status says "following"."""
    rig.follow()
    rig.load()
    refuse(rig.a, f"ip saddr {rig.head.host} meta l4proto tcp reject with tcp reset")
    time.sleep(15)
    answer, ready = attempt(rig.head, "SELECT count(*) FROM accounts"), rig.get("/readyz")
    assert isinstance(answer, str), "the set-up has failed"
    assert ready[0] != 200, f"/readyz says {ready}, the state is {rig.status()['state']}, and a reader gets: {answer}"


@expected_to_fail("ready-while-no-read-is-answered", fails_with="readable is")
@case(Cluster, **TWO_SHARDS)
def ready_while_the_shard_has_an_old_disk(rig):
    """A shard's only copy is back with an old disk and refuses the head, but the status says that the site is readable."""
    rig.follow()
    image = rig.a.backup()
    rig.source.sql("UPDATE accounts SET balance = 7")
    assert rig.reaches(rig.head, 30), "the set-up has failed"
    rig.kill()
    rig.a.restore(image)
    with contextlib.closing(rig.stall(rig.a)):  # Stands for a long backlog.
        rig.start()
        assert eventually(lambda: any(site["head"] for site in rig.status().get("sites", [])), 60), "the set-up has failed"
        time.sleep(15)
        answer, ready, status = attempt(rig.head, "SELECT count(*) FROM accounts"), rig.get("/readyz?lag=1min"), rig.status()
    assert refused(answer), f"the set-up has failed: {answer}"
    assert ready[0] != 200 and not status["sites"][0]["readable"], \
        f"readable is {status['sites'][0]['readable']}, /readyz says {ready[0]}, and a reader gets: {answer}"


@expected_to_fail("ready-while-no-read-is-answered", fails_with="has been frozen")
@case(Cluster, **SINGLE)
def ready_while_the_replica_is_frozen(rig):
    """With a source that is idle, /readyz stays 200 for two minutes after the replica has stopped answering."""
    rig.follow()
    time.sleep(20)
    rig.replica.signal(signal.SIGSTOP)
    time.sleep(20)
    ready = rig.get("/readyz")
    assert ready[0] != 200, f"the replica has been frozen for 20 s; the state is {rig.status()['state']}, and /readyz says {ready}"


@expected_to_fail("status-does-not-name-a-table-that-refuses", fails_with="a reader gets: 40001")
@case(Cluster, **TWO_SHARDS, config=ON_SHARD_0)
def status_does_not_name_a_table_that_one_shard_has_changed(rig):
    """One shard is stalled, and the other is past an ALTER TABLE. The table refuses its readers for the whole stall, but
    the status names no table, and /readyz says that all of them answer."""
    rig.follow(LEDGER)
    with contextlib.closing(rig.stall(rig.b)):
        rig.source.sql("UPDATE accounts SET balance = balance + 1")
        rig.source.sql("ALTER TABLE holds ADD reason text")
        time.sleep(10)
        answer, ready = attempt(rig.head, "SELECT count(*) FROM holds"), rig.get("/readyz?lag=1min")
    assert answer == [(50000,)] or ready[0] != 200, f"a reader gets: {answer}; /readyz says {ready}"


@expected_to_fail("replaced-gate-posts-an-older-status", fails_with="tidemark.sites showed", race=True)
@case(Cluster, servers="replica", sites="replica = {replica}", nodes=TWO_GATES)
def replaced_gate_posts_an_older_status(rig):
    """A post that the network has held up arrives after the gate was replaced. It names no term, so the LSN in
    tidemark.sites goes back."""
    rig.follow()
    rig.load()
    posting = "SELECT client_port FROM pg_stat_activity WHERE application_name ~ '^tidemark report'"
    (port,), = eventually(lambda: rig.replica.sql(posting), 10)
    leader = rig.gate()
    refuse(rig.replica, f"tcp sport {port} drop")
    time.sleep(1.5)
    os.killpg(leader, signal.SIGSTOP)
    assert rig.reaches(rig.replica, 30), "the set-up has failed"
    time.sleep(2)
    monitor = session(rig.replica)
    sh(*rig.replica.inside, "nft", "flush ruleset")
    answers = watch(monitor, "SELECT consistent_lsn FROM tidemark.sites WHERE consistent_lsn IS NOT NULL", 15, pause=0.001)
    lsns = [answer[0][0] for answer in answers if answer]
    assert lsns == sorted(lsns, key=number), f"tidemark.sites showed {lsns[:12]}"


@expected_to_fail("server-that-goes-back-without-a-restart-answers", fails_with="a reader had seen")
@case(Cluster, servers="replica other", sites="replica = {replica}", nodes={})
def machine_that_gets_its_address_back_answers_with_less(rig):
    """Another machine stands in for the replica for a while. Then the first returns, with no restart and no gate."""
    def move_address(old, new):
        sh(*old.inside, "ip", "address", "delete", f"{rig.replica.host}/24", "dev", "eth0")
        sh(*new.inside, "ip", "address", "add", f"{rig.replica.host}/24", "dev", "eth0")
        sh("ip", "neighbour", "flush", "all")

    rig.follow()
    rig.kill()
    rig.other.restore(rig.replica.backup())
    move_address(rig.replica, rig.other)
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    rig.start()
    assert eventually(lambda: attempt(rig.replica, "TABLE bystander") == [(1,)], 150), "the set-up has failed"
    rig.kill()
    move_address(rig.other, rig.replica)
    answer = attempt(rig.replica, "TABLE bystander")
    assert refused(answer) or answer == [(1,)], f"a reader had seen one row, and now gets {answer}"
