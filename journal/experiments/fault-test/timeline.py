"""timeline.py SETTINGS SITE FROM TO: what a site's readers and status said between two times of day, to look into a finding."""
import re
import sys

from history import load
from judge import clock
from layout import Layout


def main(settings, site, start, end):
    record, spans = load(Layout(settings).record), {}
    for entry in record["error"] + record["status"] + record["read"]:
        if entry["site"] == site and start <= clock(entry["end"]) <= end:
            text = {"error": "{server} {state} {message}", "status": "{state}: {summary}", "read": "{server} answered"}[entry["entry"]]
            text = re.sub(r"\(bank[^)]*\)|Every table.*", "", text.format_map(entry))
            without_numbers = text[:3] + re.sub(r"[0-9A-F/.]*\d[0-9A-F/.]*( m?s)?", "N", text[3:])[:110]
            spans.setdefault(without_numbers, (text, []))[1].append(entry["end"])
    for text, times in sorted(spans.values(), key=lambda span: min(span[1])):
        print(clock(min(times)), f"+{max(times) - min(times):.0f} s {len(times)}x", text[:260])


if __name__ == "__main__":
    main(*sys.argv[1:])
