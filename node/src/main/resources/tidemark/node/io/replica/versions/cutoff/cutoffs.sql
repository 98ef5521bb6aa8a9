-- The cut-offs and pins of a copy; see Cutoff. Unless one is "lost", undo has every version that was current at its LSN.
-- A pin does not expire. "changed" lists the relations that have changed since.
-- "schema" is a SchemaAtLsn, which the collector adds.
CREATE TABLE tidemark_data.cutoff (
  name text, lsn int8, created_at timestamptz NOT NULL, expires_at timestamptz,
  ended int8 NOT NULL DEFAULT 9223372036854775807, lost text, bytes int8 NOT NULL DEFAULT 0,
  changed int4[] NOT NULL DEFAULT '{}', schema text, PRIMARY KEY (name, lsn)) WITH (vacuum_truncate = off);

CREATE FUNCTION tidemark_data.keep_cutoff(cutoff_name text, at int8, created timestamptz, expires timestamptz) RETURNS void
  LANGUAGE plpgsql AS $$
BEGIN
  IF expires IS NULL THEN
    -- A pin is recorded outside a barrier. With these locks, a schema change has either committed or will see the row,
    -- and a rival collector has either passed the LSN or will see it.
    PERFORM FROM tidemark_data.setup FOR SHARE;
    PERFORM FROM tidemark_data.shard FOR SHARE;
  END IF;
  INSERT INTO tidemark_data.cutoff (name, lsn, created_at, expires_at, lost, changed)
  SELECT cutoff_name, at, created, expires, CASE WHEN at < collected THEN 'never kept' END,
    -- Later schema changes may have been made in one group with it.
    ARRAY(SELECT DISTINCT unnest(touched) FROM tidemark_data.catalog WHERE lsn > at)
  FROM tidemark_data.shard
  ON CONFLICT (name, lsn) DO UPDATE SET (expires_at, ended) = (excluded.expires_at, excluded.ended);
  PERFORM tidemark_data.keep_storage(at, changed) FROM tidemark_data.cutoff
  WHERE (name, lsn) = (cutoff_name, at) AND lost IS NULL AND expires_at IS NOT NULL;
END $$;

CREATE FUNCTION tidemark_data.note_change_since_cutoffs() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
  PERFORM tidemark_data.keep_storage(lsn, ARRAY(SELECT unnest(new.touched) EXCEPT SELECT unnest(changed))) FROM tidemark_data.cutoff
  WHERE lsn < new.lsn AND lost IS NULL AND expires_at IS NOT NULL AND NOT changed @> new.touched;
  UPDATE tidemark_data.cutoff SET changed = ARRAY(SELECT DISTINCT unnest(changed || new.touched))
  WHERE lsn < new.lsn AND lost IS NULL AND NOT changed @> new.touched;
  RETURN NULL;
END $$;
CREATE TRIGGER note_change_since_cutoffs AFTER INSERT ON tidemark_data.catalog FOR EACH ROW
  EXECUTE FUNCTION tidemark_data.note_change_since_cutoffs();

-- What as-of.sql goes by. The row without a name has the LSN from which on nothing has been removed.
CREATE VIEW tidemark_data.kept AS
SELECT name, lsn, created_at, expires_at, ended, lost, bytes, changed, 0 AS shard FROM tidemark_data.cutoff
UNION ALL
SELECT '', collected, NULL, NULL, 9223372036854775807, NULL, 0, '{}', 0 FROM tidemark_data.shard;

-- The time that both this server's clock and the source's have passed. So one clock that jumps ahead ends no cut-off.
CREATE FUNCTION tidemark_data.time_passed() RETURNS timestamptz LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN least(now(), to_timestamp(greatest(
    (SELECT micros FROM tidemark.consistent ORDER BY writer DESC LIMIT 1), (SELECT max(seen_micros) FROM tidemark.definitions), 0) / 1e6));
END $$;

-- Null if there is none.
CREATE FUNCTION tidemark.oldest_cutoff() RETURNS int8 LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER AS $$
BEGIN
  RETURN (SELECT lsn FROM tidemark_data.cutoff WHERE lost IS NULL ORDER BY lsn LIMIT 1);
END $$;

-- See as_of_lsn(). A pin can be read before the collector has noticed it.
CREATE FUNCTION tidemark.find_cutoff(wanted text, consistent int8) RETURNS int8
  LANGUAGE plpgsql STABLE PARALLEL SAFE SECURITY DEFINER AS $$
DECLARE
  pin int8 := tidemark_data.lsn_of_pin(wanted);
  at int8;
  loss text;
BEGIN
  SELECT lsn, lost INTO at, loss FROM tidemark_data.cutoff
  WHERE (name = wanted OR lsn = pin AND lost IS NULL) AND lsn <= consistent AND consistent < ended ORDER BY lost NULLS FIRST LIMIT 1;
  IF NOT FOUND THEN
    SELECT pin INTO at FROM tidemark_data.shard WHERE pin BETWEEN collected AND consistent;
  END IF;
  RETURN CASE WHEN at IS NULL OR loss IS NOT NULL THEN tidemark_data.refuse_cutoff(wanted, loss) ELSE at END;
END $$;

-- See cutoffs-on-head.sql.
CREATE FUNCTION tidemark.is_left_to_shards(since int8) RETURNS boolean LANGUAGE sql IMMUTABLE PARALLEL SAFE RETURN false;

-- The collector sets this before it looks for pins, and then collects up to it. No snapshot hides a sequence.
CREATE SEQUENCE tidemark_data.collector_horizon MINVALUE 0;

-- For pin(), once it has its lock.
CREATE FUNCTION tidemark_data.can_pin_snapshot(lsn int8) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
  RETURN lsn >= (SELECT last_value FROM tidemark_data.collector_horizon);
END $$;
