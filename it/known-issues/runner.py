"""Registers the cases of a file. A case raises AssertionError while its bug is there."""
import collections
import concurrent.futures
import json
import re
import threading
from rig import *

Case = collections.namedtuple("Case", "body rig options")
Bug = collections.namedtuple("Bug", "entry fails_with race")
CASES, BUGS = {}, {}
LOGICAL = 'decoding = "logical"\n'  # The configuration of a case that needs the source's walsender.


def case(rig=Rig, **options):
    """The case gets `rig(**options)`, entered; or no argument, with rig=None."""
    def register(body):
        CASES[body.__name__] = Case(body, rig, options)
        return body
    return register


def expected_to_fail(entry, fails_with, race=False):
    """The case shows the open bug journal/bugs/ENTRY.md, by an assertion whose message matches `fails_with`.
    One that needs a race may also pass."""
    def register(body):
        BUGS[body.__name__] = Bug(entry, fails_with, race)
        return body
    return register


def left_open(rig, sql="BEGIN; CREATE TABLE report (x int PRIMARY KEY)"):
    connection = session(rig.source)
    ask(connection, sql)
    return connection
