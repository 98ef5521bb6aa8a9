#!/usr/bin/env python3
"""Writes the lists of ClassPreloader, from the top of the repository.

    classes.py NODE_LOG RUN_LOG

The logs are of a restart of a capture node, and of `run`, with TIDEMARK_OPTS=-Xlog:class+load:FILE and on fewer than eight processors.
"""
import re
import sys
from pathlib import Path

FOLDER = Path("node/src/main/resources/tidemark/node/command/cli")
# These are loaded first of all, or on threads of their own.
EARLY = re.compile(r"picocli|org\.tomlj|org\.bouncycastle|ch\.qos|com\.sun\.org\.apache|com\.fasterxml|jdk\.jfr")


def main(logs: list[str]) -> None:
    seen: set[str] = set()
    for name, log in zip(("node", "run"), logs):
        packages: dict[str, list[str]] = {}
        for loaded in re.findall(r"(\S+) source: (?:file|jrt):", Path(log).read_text()):
            if loaded not in seen and not EARLY.match(loaded):
                seen.add(loaded)
                package, _, simple = loaded.rpartition(".")
                packages.setdefault(package, []).append(simple)
        lines = (" ".join([package, *classes]) + "\n" for package, classes in packages.items())
        (FOLDER / f"classes-of-{name}.txt").write_text("".join(lines))


if __name__ == "__main__":
    main(sys.argv[1:])
