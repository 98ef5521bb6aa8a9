#!/usr/bin/python3 -B
"""Times a look-up in copies of a view that each lack one part. Usage: parts.py REPLICA_URI, after cost.py has run."""
import sys

from cost import connect, micros

PARTS = {
    "cursors": " WHERE NOT tidemark_data.is_cursor_planning() OR NOT EXISTS (SELECT FROM tidemark_data.check_at_start())",
    "tags": """ AND (CASE WHEN coalesce(
        (tidemark_data.at_most(9223372036854775807, _tm_to) OR tidemark_data.at_most(_tm_to, 4611686018427387903) OR NULL)
          AND (tidemark_data.at_most(-4611686018427387903, _tm_from) OR tidemark_data.at_most((SELECT -tidemark_data.last_shown_tag()), _tm_from) OR NULL),
        tidemark_data.tags_show(_tm_from, _tm_to, (SELECT tidemark_data.hidden_tags(NULL)))) THEN 1 END) IS NOT NULL""",
    "old snapshots": """ AND (NOT tidemark.is_long_transaction()
        OR _tm_from <= ANY ((SELECT ARRAY[tidemark.lsn()])::int8[]) AND _tm_to > ANY ((SELECT ARRAY[tidemark.lsn()])::int8[]))""",
    "bounds": """ AND (CASE WHEN tidemark_data.at_most(_tm_from, (SELECT tidemark.lsn())) THEN 1 END) IS NOT NULL
        AND (CASE WHEN NOT tidemark_data.at_most(_tm_to, (SELECT tidemark.lsn())) THEN 1 END) IS NOT NULL""",
}

replica = connect(sys.argv[1])
replica.execute("SELECT oid::regclass FROM pg_class WHERE relname ~ '^versions_accounts_' AND relkind = 'r'")
versions = replica.fetchone()[0]
variants: dict[str, list[str]] = {"whole": [], **{"no " + part: [part] for part in PARTS}, "the guard alone": list(PARTS)}
for number, lacking in enumerate(variants.values()):
    cursors, *others = ("" if part in lacking else text for part, text in PARTS.items())
    replica.execute(f"""CREATE TEMP VIEW variant{number} AS SELECT id, branch, balance, holder FROM {versions}, tidemark.floor() _tm_floor
        WHERE (SELECT tidemark.all_clear(greatest(_tm_floor, 1)) OR tidemark.guard(_tm_floor) AND tidemark.not_quarantined('a', '{{1}}')
          AND tidemark.readable('a', 1){cursors}) AND EXISTS (SELECT WHERE _tm_to > _tm_floor){"".join(others)}""")
queries = [("SELECT balance FROM variant%d WHERE id = $1", 100, True), ("SELECT balance FROM variant%d WHERE id = $1", 20, False),
           ("SELECT count(*) FROM variant%d", 1, False)]
rounds = [[[micros(replica, query % number, runs, kept) for query, runs, kept in queries] for number in range(len(variants))] for _ in range(30)]
for number, name in enumerate(variants):
    print(*(f"{min(each[number][query] for each in rounds):8.1f}" for query in range(len(queries))), "us ", name)
