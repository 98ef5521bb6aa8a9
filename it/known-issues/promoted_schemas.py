from runner import *


@expected_to_fail("promotion-opens-a-replicas-schema-to-a-source-user", fails_with=r"called a function of the replica's own")
@case()
def promotion_opens_a_replicas_schema_to_a_source_user(rig):
    """A user of the source creates a schema with the name of one that the replica's administrator has made."""
    rig.replica.sql("CREATE ROLE mallory; CREATE SCHEMA reports; CREATE FUNCTION reports.total() RETURNS int SECURITY DEFINER RETURN 42")
    rig.follow("CREATE ROLE mallory; CREATE SCHEMA reports AUTHORIZATION mallory")
    rig.command("promote", "--yes")
    answer = attempt(rig.replica, "SET ROLE mallory; SELECT reports.total()")
    assert answer != [(42,)], "a source's user has called a function of the replica's own"
