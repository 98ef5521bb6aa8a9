from runner import *


@expected_to_fail("rebuild-with-a-plain-role-failed-on-a-newer-table", fails_with=r"permission denied for table later")
@case()
def rebuild_with_a_plain_role_fails_on_a_newer_table(rig):
    """The source's role is that of security.md, a table was created after `tidemark grants`, and the replica returns empty."""
    empty = rig.folder / "empty"
    rig.replica.stop()
    subprocess.run(["cp", "-a", rig.replica.folder, empty], check=True)
    rig.replica.start()
    rig.source.sql("CREATE ROLE tidemark_source LOGIN; CREATE TABLE bystander (id serial PRIMARY KEY)")
    rig.config.write_text(rig.config.read_text().replace(rig.source.uri, rig.source.uri.replace("postgres@", "tidemark_source@")))
    rig.source.sql(subprocess.run(["./tidemark", "grants", "--config", rig.config], capture_output=True, text=True, check=True).stdout)
    rig.start()
    assert rig.caught_up(150), "the initial sync did not end"
    rig.source.sql("CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)")
    rig.same("TABLE later")
    rig.replica.stop()
    shutil.rmtree(rig.replica.folder)
    empty.rename(rig.replica.folder)
    rig.replica.start()
    deadline = time.monotonic() + 120
    while not rig.caught_up(1):
        assert "permission denied for table later" not in rig.log(), "the rebuild fails: permission denied for table later"
        assert time.monotonic() < deadline, "the rebuild did not end"
    rig.same("TABLE later")
