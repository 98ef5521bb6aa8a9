# Alert rules for Tidemark. docs/operating/runbook.md has an entry under each alert's name.
# Give each replicator a job of its own, named "tidemark...". All its targets serve the same
# tidemark_ metrics, so every rule takes the maximum over the job.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkUnreachable
        expr: max by (job) (up{job=~"tidemark.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No target of {{ $labels.job }} can be scraped, so no other alert can fire.

      - alert: TidemarkDown
        expr: max by (job) (tidemark_gate_up) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No gate of {{ $labels.job }} answers, so the replica is not advancing.

      - alert: TidemarkWaiting
        expr: min by (job, site) (tidemark_state{state="waiting"} and on (job, instance) tidemark_gate_up == 1) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The consistent LSN of {{ $labels.site }} is being held back. "tidemark status" says by what.

      - alert: TidemarkLagging
        expr: |
          max by (job, site) (tidemark_lag_seconds) > 30
            unless on (job, site) tidemark_state{state=~"paused|promoted|copying"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }} is {{ $value | humanizeDuration }} behind the source."

      - alert: TidemarkUnreadable
        expr: |
          max by (job, site) (tidemark_readable) == 0
            unless on (job, site) tidemark_state{state="promoted"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.site }} refuses readers."

      - alert: TidemarkTableClosed
        expr: max by (job, site) (tidemark_closed_tables) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.site }} has {{ $value }} closed tables. "tidemark status" names each, with the reason and the fix.'

      - alert: TidemarkTableNotReplicated
        expr: max by (job, site) (tidemark_unreplicated_tables) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.site }} goes on without {{ $value }} tables, and a failover would lose them. "tidemark status" names each, with the reason and the fix.'

      - alert: TidemarkPausedLong
        expr: max by (job) (tidemark_paused) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} has been paused for over an hour."

      - alert: TidemarkSlotAtRisk
        expr: max by (job) (tidemark_source_retained_bytes / tidemark_source_retained_limit_bytes) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The slot holds {{ $value | humanizePercentage }} of max_slot_wal_keep_size. Beyond that, all tables have to be resynced with tidemark resync --all.

      # Set this to a part of the source's free disk.
      - alert: TidemarkRetainsMuchWal
        expr: max by (job) (tidemark_source_retained_bytes) > 20 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The source keeps {{ $value | humanize1024 }}B of WAL for Tidemark.

      - alert: TidemarkQueuesFilling
        expr: max by (job) (tidemark_queue_bytes / tidemark_queue_cap_bytes) > 0.75
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The queues are at {{ $value | humanizePercentage }} of their cap.

      - alert: TidemarkThrottled
        expr: max by (job) (avg_over_time(tidemark_throttled[5m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Capture is mostly not reading, so WAL piles up on the source.

      - alert: TidemarkDecoderMismatch
        expr: max by (job) (tidemark_decoder_mismatch) == 1
        labels: {severity: critical}
        annotations:
          summary: The physical decoder's output differed from pgoutput's, so the replica may have wrong rows.

      - alert: TidemarkDecoderFallback
        expr: max by (job) (tidemark_decoder_fell_back) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The physical decoder cannot be used, so the source's walsender decodes, several times slower.

      - alert: TidemarkChannelProblem
        expr: count by (job) (max by (job, channel) (min_over_time(tidemark_channel_has_problem[5m])) == 1)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} channels have had a problem for five minutes."

      - alert: TidemarkNodeDown
        expr: max by (job, member) (tidemark_node_up) == 0 or max by (job, member) (tidemark_node_has_problem) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.member }} is down, or cannot do its work.

      - alert: TidemarkCopyBehind
        expr: |
          (max by (job, copy) (tidemark_copy_following) == 0 or max by (job, copy) (tidemark_copy_lag_seconds) > 60)
            and on (job) count by (job) (max by (job, copy) (tidemark_copy_following)) > 1
            unless on (job) tidemark_paused == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Copy {{ $labels.copy }} is unreachable, being built, or over a minute behind.

      - alert: TidemarkWarning
        expr: max by (job) (tidemark_warnings) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '"tidemark status" has had a warning for 15 minutes.'
