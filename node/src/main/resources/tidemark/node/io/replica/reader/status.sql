-- One row: the status as the gate last posted it, in JSON. It is of no use after a crash, so the table is unlogged.
-- "unanswered" says that the gate's queries as a reader fail, as when a head cannot reach a shard.
CREATE UNLOGGED TABLE tidemark_data.posted_status (
  one bool PRIMARY KEY DEFAULT true, posted_at timestamptz NOT NULL, pid int NOT NULL, document text NOT NULL,
  channels_at timestamptz NOT NULL, channels text NOT NULL, unanswered bool NOT NULL
) WITH (vacuum_truncate = off);

-- One row: the gate has found the source to be the one that is followed, after the transactions below this had begun.
CREATE UNLOGGED TABLE tidemark_data.confirmed_waits (one bool PRIMARY KEY DEFAULT true, below xid8 NOT NULL)
  WITH (vacuum_truncate = off);

-- The posted status counts only while it is fresh by this server's clock, and the session that posted it is still
-- there.
CREATE VIEW tidemark_data.fresh_status AS
SELECT document::json, channels_at, channels, unanswered FROM tidemark_data.posted_status
WHERE posted_at > clock_timestamp() - interval '5 s' AND EXISTS (SELECT FROM pg_stat_get_activity(posted_status.pid));

-- Always one row. Without a fresh status its state is "down", and its lag goes on growing.
CREATE VIEW tidemark.status AS
  SELECT CASE WHEN f.document IS NULL THEN 'down' WHEN closed THEN 'waiting' ELSE f.document ->> 'state' END AS state,
    CASE
      WHEN f.document IS NULL THEN 'Tidemark is not reporting to this server.'
      WHEN closed THEN 'This server is not open for reading.'
      ELSE f.document ->> 'summary' END AS summary,
    readable AND f.unanswered IS NOT TRUE AS readable,
    -- A server that refuses readers may have an old disk, or be a spare head, so its own LSN may be too low.
    CASE
      WHEN readable THEN '0/0'::pg_lsn + nullif(c.lsn, 0)
      ELSE (f.document ->> 'consistent_lsn')::pg_lsn END AS consistent_lsn,
    (f.document ->> 'gate_lsn')::pg_lsn AS gate_lsn,
    (f.document #>> '{source,lsn}')::pg_lsn AS source_lsn,
    CASE
      WHEN f.document IS NOT NULL THEN (f.document ->> 'lag_ms')::int8 * interval '1 ms'
      ELSE date_trunc(
        'milliseconds',
        least(
          (n.document::json ->> 'lag_ms')::int8 * interval '1 ms' + (clock_timestamp() - n.posted_at),
          -- A commit that is dated in the future has no age.
          CASE WHEN to_timestamp(nullif(c.micros, 0) / 1e6) <= clock_timestamp()
            THEN clock_timestamp() - to_timestamp(c.micros / 1e6) END)) END AS lag,
    (f.document ->> 'lag_bytes')::int8 AS lag_bytes,
    f.document #>> '{waiting_for,cause}' AS wait_cause,
    (f.document #>> '{waiting_for,channel}')::int AS wait_channel,
    (SELECT array_agg(name) FROM json_array_elements_text(f.document #> '{waiting_for,tables}') name) AS wait_tables,
    f.document #>> '{waiting_for,reason}' AS wait_reason,
    f.document ->> 'throttled' AS throttled,
    (f.document #>> '{queues,bytes}')::int8 AS queued_bytes,
    (f.document #>> '{source,retained_bytes}')::int8 AS retained_bytes,
    (f.document #>> '{source,limit_bytes}')::int8 AS retained_limit_bytes,
    (SELECT array_agg(warning) FROM json_array_elements_text(f.document -> 'warnings') warning) AS warnings,
    coalesce(
      (n.document::json #>> '{closed,count}')::int, CASE WHEN f.document IS NOT NULL THEN 0 END) AS closed_tables,
    CASE
      WHEN n.document::json ->> 'closed' IS NOT NULL THEN n.document::json #>> '{closed,whole_lsn}'
      WHEN readable OR f.document IS NOT NULL THEN n.document::json ->> 'consistent_lsn' END::pg_lsn AS whole_lsn,
    n.posted_at AS reported_at
  FROM (SELECT EXISTS (SELECT FROM tidemark.serving s WHERE tidemark.holds_here(since, made_in){leased})) here(readable)
    LEFT JOIN tidemark.consistent c ON true
    LEFT JOIN tidemark_data.posted_status n ON true
    LEFT JOIN (SELECT * FROM tidemark_data.fresh_status OFFSET 0) f ON true,
      LATERAL (SELECT NOT readable AND f.document ->> 'state' IN ('following', 'degraded', 'behind')) verdict(closed);

-- A table stays closed while Tidemark is down, so the last posted status counts however old it is. Others may
-- have begun to refuse since, and a row without a name says so.
CREATE VIEW tidemark.closed_tables AS
SELECT name, cause, reason, fix, since_lsn, since, posted_at AS reported_at
FROM tidemark_data.posted_status, json_to_recordset(document::json #> '{closed,tables}')
  AS each_one(name text, cause text, reason text, fix text, since_lsn pg_lsn, since timestamptz)
UNION ALL
SELECT NULL, 'unknown', 'Tidemark is not reporting to this server, so it is unknown whether any other table is closed.',
  'Start Tidemark, or see "tidemark status".', NULL, NULL, (SELECT posted_at FROM tidemark_data.posted_status)
WHERE NOT EXISTS (SELECT FROM tidemark_data.fresh_status);

-- The other views have no rows without a fresh status.
CREATE VIEW tidemark.channels AS
  SELECT channel, lag_ms * interval '1 ms' AS lag, queued_bytes, watermark_lsn, resolved_lsn, node, tables, problem,
    channels_at AS reported_at
  FROM tidemark_data.fresh_status,
    json_to_recordset(channels::json) AS each_one(
      channel int, lag_ms int8, queued_bytes int8, watermark_lsn pg_lsn, resolved_lsn pg_lsn, node text, tables text[],
      problem text)
  ORDER BY problem IS NULL, resolved_lsn, channel;

CREATE VIEW tidemark.nodes AS
SELECT name, host, up, roles, leads, each_one.channels, problem, safe_to_stop
FROM tidemark_data.fresh_status, json_to_recordset(document -> 'nodes')
  AS each_one(name text, host text, up bool, roles text[], leads text[], channels int, problem text, safe_to_stop bool)
ORDER BY up, problem IS NULL, name;

CREATE VIEW tidemark.sites AS
SELECT name, state, summary, readable, consistent_lsn, lag_ms * interval '1 ms' AS lag, head
FROM tidemark_data.fresh_status, json_to_recordset(document -> 'sites')
  AS each_one(name text, state text, summary text, readable bool, consistent_lsn pg_lsn, lag_ms int8, head text);

CREATE VIEW tidemark.copies AS
SELECT name, state, consistent_lsn, lag_ms * interval '1 ms' AS lag, read, problem
FROM tidemark_data.fresh_status, json_to_recordset(document -> 'copies')
  AS each_one(name text, state text, consistent_lsn pg_lsn, lag_ms int8, read bool, problem text)
ORDER BY state = 'following', problem IS NULL, name;

-- For the gate: Tidemark's relations for which some reader has been waiting for a second, or would wait now, since
-- a user holds or awaits an exclusive lock on a table's view, storage or index. A prepared transaction has no pid.
CREATE VIEW tidemark_data.locked AS
SELECT DISTINCT nspname || '.' || relname AS name
FROM pg_locks l JOIN pg_stat_activity a USING (pid) JOIN pg_class c ON c.oid = l.relation JOIN pg_namespace n ON n.oid = relnamespace
WHERE NOT granted AND mode = 'AccessShareLock' AND waitstart < now() - interval '1 s' AND datname = current_database()
  AND (application_name !~ '^tidemark ' OR application_name = 'tidemark reader')
  AND (nspname = 'tidemark_data' OR tidemark.is_replicated_view(l.relation))
UNION
SELECT nspname || '.' || relname
FROM pg_locks l LEFT JOIN pg_stat_activity a USING (pid) LEFT JOIN pg_index ON indexrelid = l.relation
  JOIN pg_class c ON c.oid = coalesce(indrelid, l.relation) JOIN pg_namespace n ON n.oid = relnamespace
WHERE mode = 'AccessExclusiveLock' AND locktype = 'relation'
  AND l.database = (SELECT oid FROM pg_database WHERE datname = current_database())
  AND (pid IS NULL OR usesysid IS NOT NULL AND NOT (application_name ~ '^tidemark ' AND pg_has_role(usesysid, relowner, 'USAGE')))
  AND (nspname = 'tidemark_data' AND relname ~ '^(versions|current|undo)_.*_[0-9]+$' OR tidemark.is_replicated_view(c.oid));
