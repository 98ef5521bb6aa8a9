#!/bin/bash
# kit.sh FOLDER: builds this checkout, and puts there all that a machine needs.
set -e; here=$(dirname "$(readlink -f "$0")"); root=$here/../../..; "$root/tidemark" --version >/dev/null
mkdir -p "$1"; cd "$1"; rm -rf lib classes; mkdir lib; cp "$root"/.build/lib/*.jar lib
cp "$root/node/src/main/resources/tidemark/node/jvm.options" "$here"/*.{sh,py,sql,tour} .
unzip -p "$root"/.build/lib/postgres/18*.jar '*.txz' > pg.txz
javac -d classes "$here"/*.java; git -C "$root" rev-parse --short HEAD > commit
