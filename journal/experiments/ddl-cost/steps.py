#!/usr/bin/env python3
"""Prints the steps that under-load.sh has recorded around each schema change, as NAME@START+MILLISECONDS."""
import glob
import re
import subprocess
import sys

steps: list[tuple[float, str, float]] = []
for chunk in glob.glob("/tmp/steps/*.jfr"):
    text = subprocess.run([sys.argv[1], "print", chunk], capture_output=True, text=True).stdout
    for event in text.split("\n}\n"):
        found = re.search(r"startTime = (\d+):(\d+):([\d.]+).*?duration = ([\d.]+) (m?s)", event, re.S)
        method = re.search(r"method = \S*\.(\w+)\(", event)
        if found:
            start = (int(found[1]) * 3600 + int(found[2]) * 60 + float(found[3])) * 1000
            steps.append((start, method[1][:5] if method else "GC", float(found[4]) * (1000 if found[5] == "s" else 1)))
steps.sort()
last = 0.0
for origin in (start for start, name, _ in steps if name == "apply"):
    if origin - last > 3000:
        last = origin
        near = [step for step in steps if -900 < step[0] - origin < 1800]
        print("#", *(f"{name}@{start - origin:.0f}+{took:.0f}" for start, name, took in near
                     if took > {"commi": 120, "publi": 25}.get(name, 0)))
