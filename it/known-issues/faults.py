"""Open bugs that the promise check has shown."""
from runner import *



@expected_to_fail("ready-while-no-read-is-answered", fails_with="'following: ")
@case(shards=2)
def status_is_healthy_while_the_head_cannot_reach_a_shard(rig):
    """The head cannot connect to a shard's only copy, while the nodes' own sessions there go on, as after a firewall's change or with
    max_connections used up. Every read fails, and the status stays `following`. With a second copy that is behind, it is the same."""
    rig.follow()
    time.sleep(5)
    rig.goes_on()
    rig.replica.sql("ALTER DATABASE postgres_1 ALLOW_CONNECTIONS false")
    rig.replica.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'postgres_1' AND application_name !~ '^tidemark [a-z]'")
    answers, deadline = [], time.monotonic() + 20
    while time.monotonic() < deadline:
        rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
        answers.append(attempt(rig.replica, "SELECT count(*) FROM bystander"))
        time.sleep(0.5)
    status = json.loads(rig.command("status", "--json")[1])
    answers.append(attempt(rig.replica, "SELECT count(*) FROM bystander"))
    failing = all(isinstance(answer, str) for answer in answers)
    assert not (failing and status["state"] == "following"), f"'{status['state']}: {status['summary']}' after 20 s of: {answers[-1]}"


@expected_to_fail("status-blames-a-copy-for-a-silent-head", fails_with="Waiting for|copy")
@case(shards=2)
def status_blames_a_copy_for_a_silent_head(rig):
    """The site's only head stops answering the gate. The status sends the operator to a copy, which is healthy."""
    rig.follow()
    time.sleep(3)
    for pid, in rig.replica.sql("SELECT pid FROM pg_stat_activity WHERE application_name = 'tidemark head'"):
        os.kill(pid, signal.SIGSTOP)
        rig.callback(subprocess.run, ["kill", "-CONT", str(pid)])
    rig.source.sql("INSERT INTO bystander DEFAULT VALUES")
    time.sleep(10)
    status = json.loads(rig.command("status", "--json")[1])
    assert status["state"] == "following" or "head" in status["summary"], status["summary"]
