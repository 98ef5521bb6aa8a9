"""Prints a backend's CPU time for a transaction's progress rows. Arguments: install.sql, and psql's own."""
import re
import subprocess
import sys
from collections.abc import Callable

TRANSACTIONS = 5000
CPU = "SELECT split_part(pg_read_file('/proc/self/schedstat'), ' ', 1);"
with open(sys.argv[1]) as script:
    SETUP = "".join(re.findall(r"CREATE TABLE tidemark_data.channel .*?;|CREATE FUNCTION tidemark_data.advance.*?END \$\$;",
                               script.read(), re.S))
COLUMNS = len(re.findall(r"\w+ int", SETUP.split(";")[0]))


def rows(channels: int, commits: int) -> str:
    rest = f",{commits + 10**9}" * (COLUMNS - 4)
    return "{" + ",".join(f'"({channel},1,{commits},{commits}{rest})"' for channel in range(channels)) + "}"


def measure(name: str, prepared: str, arguments: Callable[[int], str]) -> None:
    text = f"""DROP SCHEMA IF EXISTS tidemark_data CASCADE; CREATE SCHEMA tidemark_data; {SETUP}
        INSERT INTO tidemark_data.channel SELECT * FROM unnest('{rows(40, 0)}'::tidemark_data.channel[]);
        CREATE TABLE tidemark_data.one (commits int8 PRIMARY KEY, channels text); INSERT INTO tidemark_data.one VALUES (0);
        SET synchronous_commit = off; SET enable_seqscan = off; SET plan_cache_mode = force_generic_plan; SET jit = off;
        PREPARE p AS {prepared}; {CPU}
        """ + "".join(f"EXECUTE p({arguments(n)});\n" for n in range(TRANSACTIONS)) + CPU
    out = subprocess.run(["psql", "-qAt", "-v", "ON_ERROR_STOP=1", *sys.argv[2:]], input=text, text=True,
                         capture_output=True, check=True).stdout.split()
    print(name, (int(out[-1]) - int(out[0])) // TRANSACTIONS // 1000, "µs")


measure("none", "SELECT $1::int, pg_current_xact_id()", str)
for count in 1, 5, 10:
    measure(f"{count} rows", "SELECT tidemark_data.advance($1, $2, '1s')",
            lambda n: f"'{rows(count, n + 1)}', '{{{','.join([str(n)] * count)}}}'")
    measure(f"{count} in one row", "UPDATE tidemark_data.one SET commits = $2 + 1, channels = $1 WHERE commits = $2::int8",
            lambda n: f"'{rows(count, n + 1)}', {n}")
