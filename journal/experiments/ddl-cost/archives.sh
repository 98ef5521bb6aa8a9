#!/usr/bin/env bash
# Times a restart and the first schema changes: as it is, with an archive from a list of classes, and with an AOT cache.
. journal/experiments/ddl-cost/rig.sh
up 500
TIDEMARK_OPTS="-XX:AOTCacheOutput=/tmp/trained.aot" start; changes 1; stop
TIDEMARK_OPTS="-XX:DumpLoadedClassList=/tmp/classes" start; changes 1; stop
TIDEMARK_OPTS="-Xshare:dump -XX:SharedClassListFile=/tmp/classes -XX:SharedArchiveFile=/tmp/listed.jsa" $TM >/dev/null
TIDEMARK_OPTS="-Xshare:dump -XX:+AOTClassLinking -XX:SharedClassListFile=/tmp/classes -XX:SharedArchiveFile=/tmp/linked.jsa" $TM >/dev/null
for options in "" -XX:SharedArchiveFile=/tmp/{listed,linked}.jsa -XX:AOTCache=/tmp/trained.aot; do
  echo "== $options"
  TIDEMARK_OPTS=$options start; sleep 4; changes 2; stop
  cut -c18-45 $D/run.log | head -n 7 | tr '\n' ' ' | sed 's/INFO: //g'
done
down
