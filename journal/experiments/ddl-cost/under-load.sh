#!/usr/bin/env bash
# Runs core with short days, and has each node record how long its steps of a schema change and of a start take.
# steps.py prints them. It needs Java 25.
rm -rf /tmp/steps; mkdir -m 777 /tmp/steps
n=tidemark.node
steps="$n.role.capture.CatalogWatch::look;$n.role.capture.CatalogWatch::judge;$n.role.capture.CatalogWatch::reportsFor;$n.role.capture.CaptureAttempt::keep"
steps+=";$n.io.replica.ddl.SchemaChangeBarriers::applySchemaChange;$n.io.replica.ddl.SchemaChangeBarriers::refresh;$n.io.replica.ddl.GroupMigrator::groupFrom"
steps+=";$n.io.replica.ddl.GroupMigrator::changeStorage;$n.io.replica.ddl.GroupMigrator::show;$n.io.replica.follow.DefinitionFollower::publish"
steps+=";$n.io.replica.ddl.CatalogVersions::sweep;$n.role.apply.write.ApplySession::commit;$n.role.apply.write.ApplySession::renewIfDue;$n.role.capture.CaptureLoop::step"
JAVA_TOOL_OPTIONS="-Xlog:jfr+startup=off -XX:StartFlightRecording:settings=none,+jdk.MethodTrace#enabled=true,+jdk.MethodTrace#threshold=12ms,+jdk.MethodTrace#stackTrace=false,+jdk.MethodTrace#filter=$steps,+jdk.GCPhasePause#enabled=true,+jdk.GCPhasePause#threshold=25ms,duration=62s,filename=/tmp/steps/%p.jfr" \
  TIMELINE=1 journal/experiments/comparison/run.py core --source postgres --source-network namespace --peers none --catch-up 20 \
  --workload core --phases lag --warm-up 2 --seconds 50 --time 0.5 "$@"
