-- One row: the status as the gate last posted it, in JSON. It is of no use after a crash, so it is not logged.
CREATE UNLOGGED TABLE tidemark_data.notice (
  one bool PRIMARY KEY DEFAULT true, posted_at timestamptz NOT NULL, pid int NOT NULL, brief text NOT NULL,
  channels_at timestamptz NOT NULL, channels text NOT NULL
) WITH (vacuum_truncate = off);

-- A notice counts only while it is fresh by this server's clock, and the session that posted it is still there.
CREATE VIEW tidemark_data.fresh_notice AS
SELECT brief::json, channels_at, channels FROM tidemark_data.notice
WHERE posted_at > clock_timestamp() - interval '5 s' AND EXISTS (SELECT FROM pg_stat_get_activity(notice.pid));

-- Always one row. Without a fresh notice its state is "down", and its lag goes on growing.
CREATE VIEW tidemark.status AS
SELECT CASE WHEN f.brief IS NULL THEN 'down' WHEN closed THEN 'waiting' ELSE f.brief ->> 'state' END AS state,
       CASE WHEN f.brief IS NULL THEN 'Tidemark is not reporting to this server.'
            WHEN closed THEN 'This server is not open for reading.'
            ELSE f.brief ->> 'summary' END AS summary,
       readable,
       -- A server that refuses readers may have an old disk, or be a spare head, so its own LSN may be too low.
       CASE WHEN readable THEN '0/0'::pg_lsn + nullif(c.lsn, 0) ELSE (f.brief ->> 'consistent_lsn')::pg_lsn END AS consistent_lsn,
       (f.brief ->> 'gate_lsn')::pg_lsn AS gate_lsn,
       (f.brief #>> '{source,lsn}')::pg_lsn AS source_lsn,
       CASE WHEN f.brief IS NOT NULL THEN (f.brief ->> 'lag_ms')::int8 * interval '1 ms'
            ELSE date_trunc('milliseconds', least(
              (n.brief::json ->> 'lag_ms')::int8 * interval '1 ms' + (clock_timestamp() - n.posted_at),
              clock_timestamp() - to_timestamp(nullif(c.micros, 0) / 1e6))) END AS lag,
       (f.brief ->> 'lag_bytes')::int8 AS lag_bytes,
       f.brief #>> '{waiting_for,cause}' AS wait_cause,
       (f.brief #>> '{waiting_for,channel}')::int AS wait_channel,
       (SELECT array_agg(name) FROM json_array_elements_text(f.brief #> '{waiting_for,tables}') name) AS wait_tables,
       f.brief #>> '{waiting_for,reason}' AS wait_reason,
       f.brief ->> 'throttled' AS throttled,
       (f.brief #>> '{queues,bytes}')::int8 AS queued_bytes,
       (f.brief #>> '{source,retained_bytes}')::int8 AS retained_bytes,
       (f.brief #>> '{source,limit_bytes}')::int8 AS retained_limit_bytes,
       (SELECT array_agg(warning) FROM json_array_elements_text(f.brief -> 'warnings') warning) AS warnings,
       coalesce((n.brief::json #>> '{closed,count}')::int, CASE WHEN f.brief IS NOT NULL THEN 0 END) AS closed_tables,
       CASE WHEN n.brief::json ->> 'closed' IS NOT NULL THEN n.brief::json #>> '{closed,whole_lsn}'
            WHEN readable OR f.brief IS NOT NULL THEN n.brief::json ->> 'consistent_lsn' END::pg_lsn AS whole_lsn,
       n.posted_at AS reported_at
FROM (SELECT EXISTS (SELECT FROM tidemark.serving s WHERE since = pg_postmaster_start_time(){leased})) here(readable)
LEFT JOIN tidemark.consistent c ON true
LEFT JOIN tidemark_data.notice n ON true
LEFT JOIN (SELECT * FROM tidemark_data.fresh_notice OFFSET 0) f ON true,
LATERAL (SELECT NOT readable AND f.brief ->> 'state' IN ('following', 'degraded', 'behind')) verdict(closed);

-- A table stays closed while Tidemark is down, so the last notice counts however old it is.
CREATE VIEW tidemark.closed_tables AS
SELECT name, cause, reason, fix, since_lsn, since, posted_at AS reported_at
FROM tidemark_data.notice, json_to_recordset(brief::json #> '{closed,tables}')
  AS each_one(name text, cause text, reason text, fix text, since_lsn pg_lsn, since timestamptz);

-- The others have no rows without a fresh notice.
CREATE VIEW tidemark.channels AS
SELECT channel, lag_ms * interval '1 ms' AS lag, queued_bytes, mark AS mark_lsn, reach AS reach_lsn, node, tables, trouble,
       channels_at AS reported_at
FROM tidemark_data.fresh_notice, json_to_recordset(channels::json)
  AS each_one(channel int, lag_ms int8, queued_bytes int8, mark pg_lsn, reach pg_lsn, node text, tables text[], trouble text)
ORDER BY trouble IS NULL, reach, channel;

CREATE VIEW tidemark.nodes AS
SELECT name, host, up, roles, leads, each_one.channels, trouble
FROM tidemark_data.fresh_notice, json_to_recordset(brief -> 'nodes')
  AS each_one(name text, host text, up bool, roles text[], leads text[], channels int, trouble text)
ORDER BY up, trouble IS NULL, name;

CREATE VIEW tidemark.sites AS
SELECT name, state, summary, readable, consistent_lsn, lag_ms * interval '1 ms' AS lag, head
FROM tidemark_data.fresh_notice, json_to_recordset(brief -> 'sites')
  AS each_one(name text, state text, summary text, readable bool, consistent_lsn pg_lsn, lag_ms int8, head text);

CREATE VIEW tidemark.copies AS
SELECT name, state, consistent_lsn, lag_ms * interval '1 ms' AS lag, read, trouble
FROM tidemark_data.fresh_notice, json_to_recordset(brief -> 'copies')
  AS each_one(name text, state text, consistent_lsn pg_lsn, lag_ms int8, read bool, trouble text)
ORDER BY state = 'following', trouble IS NULL, name;

-- They name tables, hosts and sessions, so they are for those who may see pg_stat_activity.
GRANT SELECT ON tidemark.status, tidemark.closed_tables, tidemark.channels, tidemark.nodes, tidemark.sites, tidemark.copies TO pg_monitor;
