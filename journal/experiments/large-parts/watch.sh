#!/bin/bash
# One run of the scenario, with what the replica did meanwhile. Arguments go to the scenario.
export TIDEMARK_TMPDIR=${TIDEMARK_TMPDIR:-$(mktemp -d)}
chmod 755 "$TIDEMARK_TMPDIR"
java -cp '.build/lib/*' journal/experiments/large-parts/Waits.java "$TIDEMARK_TMPDIR" >"$TIDEMARK_TMPDIR/waits" 2>&1 &
./tidemark scenario batch --variant commit "$@" >"$TIDEMARK_TMPDIR/out" 2>&1
echo "exit $?"
kill $! 2>/dev/null
grep -E "visible after|again after|worst|open for|FAIL|rror|iolation" "$TIDEMARK_TMPDIR/out" | tr -s ' ' | cut -c1-150
head -c 600 "$TIDEMARK_TMPDIR/waits"
