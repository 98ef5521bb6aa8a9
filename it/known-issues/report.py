from runner import *


@expected_to_fail("promotion-listed-a-table-that-it-had-as-left-out", fails_with=r"has its rows, but the report lists")
@case()
def promotion_lists_a_table_that_it_has_as_left_out(rig):
    """A table is dropped and created again after the definitions were last stored, and the source is lost."""
    rig.follow("CREATE TABLE cards (id int PRIMARY KEY)")
    deadline = time.monotonic() + 60
    while "cards" not in str(attempt(rig.replica, "TABLE tidemark.definitions")) and time.monotonic() < deadline:
        time.sleep(0.2)
    last_moment = session(rig.replica)
    ask(last_moment, "BEGIN; LOCK tidemark.definitions IN SHARE MODE")
    rig.source.sql("DROP TABLE cards; CREATE TABLE cards (id int PRIMARY KEY); INSERT INTO cards VALUES (1)")
    rig.same("TABLE cards")
    rig.source.stop()
    rig.kill()
    last_moment.close()
    code, said = rig.command("promote", "--source-lost", "--yes", "--json")
    assert code == 0 and rig.replica.sql("TABLE cards") == [(1,)], said
    report, = (json.loads(line) for line in said.splitlines() if line.startswith("{"))
    listed = [item for item in report["left_out"] if item["what"] == "table public.cards"]
    assert not listed, f"the table has its rows, but the report lists {listed}"
