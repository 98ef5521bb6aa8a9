#!/bin/bash
# kit.sh FOLDER: builds this checkout, and puts there all that a machine needs. FAILOVER_HOSTS must be set, for the certificates.
set -e; here=$(dirname "$(readlink -f "$0")"); root=$here/../../..; "$root/tidemark" --version >/dev/null
mkdir -p "$1"; cd "$1"; rm -rf lib libraries; mkdir lib libraries
cp "$root"/.build/lib/*.jar libraries; mv libraries/tidemark-*.jar lib
unzip -p "$root"/.build/lib/postgres/18*.jar '*.txz' >libraries/pg.txz
cp "$root/node/src/main/resources/tidemark/node/jvm.options" "$here"/{machine.sh,stalls.py} .
javac -cp 'lib/*:libraries/*' -d . "$here/Recorder.java"
if [ ! -e certs ]; then
  FAILOVER_HOST=${FAILOVER_HOSTS%% *} ./machine.sh conf >cluster.toml; "$root/tidemark" certs --config cluster.toml >/dev/null; rm cluster.toml
fi
git -C "$root" describe --always --dirty >commit
