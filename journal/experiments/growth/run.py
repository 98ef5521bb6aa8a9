#!/usr/bin/env python3
"""Plays a variant of the scenario grow, prints it briefly, and keeps the processes' logs.

    run.py FOLDER SECONDS [OPTION OF ./tidemark scenario]...
"""
import contextlib
import os
import pathlib
import re
import subprocess
import sys
import time


def main(folder: pathlib.Path, seconds: str, options: list[str]) -> None:
    folder.mkdir(parents=True)
    with open(folder / "scenario", "w") as out:
        scenario = subprocess.Popen(["timeout", seconds, "./tidemark", "scenario", "grow", "--source=postgres", *options],
                                    stdout=out, stderr=out, env={**os.environ, "TIDEMARK_TMPDIR": str(folder)})
    while scenario.poll() is None:
        with contextlib.suppress(FileNotFoundError):
            for log in folder.glob("tidemark-*/*.log"):
                with contextlib.suppress(FileExistsError):
                    os.link(log, folder / f"{log.stem}-{log.parent.name[-4:]}.log")
        time.sleep(0.5)
    for line in (folder / "scenario").read_text().splitlines():
        second = re.match(r" *\d+ s +([\d,]+) ms #", line)
        print(second[1].replace(",", "") if second else "\n" + " ".join(line.split())[:300], end=" ")
    print()


if __name__ == "__main__":
    main(pathlib.Path(sys.argv[1]), sys.argv[2], sys.argv[3:])
