#!/bin/bash
# kit.sh FOLDER: builds this checkout, and puts there all that a machine needs.
set -e
here=$(dirname "$(readlink -f "$0")")
root=$here/../../..
"$root/tidemark" --version >/dev/null
mkdir -p "$1"
cd "$1"
rm -rf lib certs
mkdir lib
cp "$root"/.build/lib/*.jar lib
cp "$(find "$root/node/src/main/resources" -name jvm.options)" "$here"/*.{py,sql,timetable} .
sed -n 's/.*lib=$root\/lib .* main=//p' "$root/tidemark" > main-class
unzip -p "$root"/.build/lib/postgres/18*.jar '*.txz' > postgres.txz
git -C "$root" rev-parse --short HEAD > commit

# Certificates name nodes and not hosts, so one set serves any machines.
printf '{"kind": "cluster", "decoding": "logical", "kit": "%s", "disk": ".", "work": ".", "logs": "."}' "$PWD" > certs.json
python3 -B -c 'import layout; print(layout.Layout("certs.json").config())' > certs.toml
"$root/tidemark" certs --config certs.toml >/dev/null
rm certs.json certs.toml
