-- The rows of a large transaction are written while it is open, with a tag in place of its commit LSN (see TagRange).
-- A tag is at least 2^62. It is stored as it is in _tm_to, and negated in _tm_from. No row is written again at the
-- commit: its range gets the LSN. A tag that is in no range was committed below every LSN that can still be read.
--
-- "state" is a TagRange.State, or else COMMITTED or REVOKED. The tables in "retired" have its tags in storage that a
-- schema change has set aside. The range is needed to read any LSN below "needed_until".
CREATE TABLE tidemark_data.tag_range (
  first_tag int8 PRIMARY KEY, last_tag int8 NOT NULL, channel int NOT NULL, stream int8 NOT NULL,
  state text NOT NULL DEFAULT 'OPEN', commit_lsn int8 NOT NULL DEFAULT 9223372036854775807,
  tables int4[] NOT NULL DEFAULT '{}', retired int4[] NOT NULL DEFAULT '{}', needed_until int8 NOT NULL DEFAULT 0
) WITH (vacuum_truncate = off);

-- A row keeps its tag for good, so none may be given out twice.
CREATE SEQUENCE tidemark_data.first_tag START 4611686018427387904 INCREMENT 1048576;

-- Each TagRange.Slice, with the keys by which its rows are revoked.
CREATE TABLE tidemark_data.slice (
  tag int8 PRIMARY KEY, chunk int8 NOT NULL, newest_savepoint int NOT NULL, changes int8 NOT NULL, digest int8 NOT NULL,
  opening int8 NOT NULL, contents int8 NOT NULL, keys bytea NOT NULL) WITH (vacuum_truncate = off);
ALTER TABLE tidemark_data.slice ALTER keys SET STORAGE EXTERNAL;

CREATE VIEW tidemark.tags AS SELECT first_tag, last_tag, commit_lsn FROM tidemark_data.tag_range;

-- The tags that are not committed at an LSN, with both signs. Null stands for the consistent LSN.
CREATE FUNCTION tidemark_data.hidden_tags(lsn int8) RETURNS int8multirange LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN (
    SELECT coalesce(
      range_agg(int8range(first_tag, last_tag + 1)) + range_agg(int8range(-last_tag, 1 - first_tag)), '{}')
    FROM tidemark.tags WHERE commit_lsn = 9223372036854775807 OR commit_lsn > (SELECT coalesce(lsn, tidemark.lsn())));
END $$;

-- No tag up to this one is hidden. It cannot call hidden_tags(), since a reader may not look up names in this schema.
CREATE FUNCTION tidemark_data.last_shown_tag() RETURNS int8 LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RETURN (
    SELECT coalesce(min(first_tag) - 1, 9223372036854775807)
    FROM tidemark.tags WHERE commit_lsn = 9223372036854775807 OR commit_lsn > (SELECT tidemark.lsn()));
END $$;

-- Whether a version's tags let a reader see it. This and width_bucket() have the cost of at_most(), for the same reason.
-- An alias of the built-in operator would be faster for a row, but PostgreSQL takes 10 us to find it for each scan.
CREATE FUNCTION tidemark_data.tags_show(began int8, ended int8, hidden int8multirange) RETURNS boolean
  LANGUAGE plpgsql IMMUTABLE STRICT PARALLEL SAFE COST 1e-45 AS $$
BEGIN
  RETURN NOT began OPERATOR(pg_catalog.<@) hidden AND (ended OPERATOR(pg_catalog.=) 9223372036854775807
    OR ended OPERATOR(pg_catalog.<) 4611686018427387904 OR ended OPERATOR(pg_catalog.<@) hidden);
END $$;

DO $do$ BEGIN
  EXECUTE 'CREATE FUNCTION tidemark_data.bucket_of(int8, int8[]) RETURNS int IMMUTABLE STRICT PARALLEL SAFE COST 1e-45 '
    || CASE
      WHEN current_setting('is_superuser')::bool THEN $$LANGUAGE internal AS 'width_bucket_array'$$
      ELSE $$LANGUAGE plpgsql AS 'BEGIN RETURN pg_catalog.width_bucket($1, $2); END'$$ END;
END $do$;
GRANT EXECUTE ON FUNCTION tidemark_data.hidden_tags, tidemark_data.last_shown_tag, tidemark_data.tags_show, tidemark_data.bucket_of TO PUBLIC;

-- For a shard's view, which gives a head each tag's LSN in its place. From each "bound" up to the next, the tags of a
-- table stand for that "lsn". Where two bounds are equal, the higher LSN counts.
CREATE VIEW tidemark_data.tag_bounds AS
SELECT tables || retired AS relations, bound, lsn
FROM tidemark_data.tag_range,
  LATERAL (VALUES (first_tag, commit_lsn), (last_tag + 1, 0), (-last_tag, commit_lsn), (1 - first_tag, 0)) v(bound, lsn);

-- These are called by the planner, as lowest_planning() is.
CREATE FUNCTION tidemark_data.has_tags_planning(id int4) RETURNS boolean LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN EXISTS (SELECT FROM tidemark_data.tag_range WHERE id = ANY (tables || retired));
END $$;

CREATE FUNCTION tidemark_data.tag_bounds_planning(id int4) RETURNS int8[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN ARRAY(SELECT bound FROM tidemark_data.tag_bounds WHERE id = ANY (relations) ORDER BY bound, lsn);
END $$;

CREATE FUNCTION tidemark_data.tag_lsns_planning(id int4) RETURNS int8[] LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN
  RETURN ARRAY(SELECT lsn FROM tidemark_data.tag_bounds WHERE id = ANY (relations) ORDER BY bound, lsn);
END $$;

-- Makes a dead range of a range's tags from one on, or of all if that is null.
CREATE FUNCTION tidemark_data.cut_range(first int8, tag int8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  rest tidemark_data.tag_range;
BEGIN
  SELECT * INTO STRICT rest FROM tidemark_data.tag_range WHERE first_tag = first;
  rest.first_tag := coalesce(tag, first);
  rest.state := 'DEAD';
  IF rest.first_tag = first THEN
    UPDATE tidemark_data.tag_range SET state = rest.state WHERE first_tag = first;
  ELSE
    UPDATE tidemark_data.tag_range SET last_tag = rest.first_tag - 1 WHERE first_tag = first;
    INSERT INTO tidemark_data.tag_range SELECT rest.*;
  END IF;
END $$;

-- Kills the live ranges of each stream that has lost rows with one of these tags from a live range.
CREATE FUNCTION tidemark_data.kill_streams(met int8[]) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  UPDATE tidemark_data.tag_range SET state = 'DEAD'
  WHERE state IN ('OPEN', 'STOPPED') AND (channel, stream) IN (
    SELECT channel, stream FROM tidemark_data.tag_range, unnest(met) tag
    WHERE state IN ('OPEN', 'STOPPED') AND tag BETWEEN first_tag AND last_tag);
END $$;

-- A Revocation, given the current rows that were "written" under the tags and the old ones that were "replaced".
-- No reader can tell. The columns are looked up here, since one that the source has dropped may go at any time.
CREATE FUNCTION tidemark_data.revoke_rows(current regclass, undo regclass, written tid[], replaced tid[], tags int8multirange)
  RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  began int8[];
  ended int8[];
BEGIN
  IF written <> '{}' THEN
    EXECUTE format(
      'WITH gone AS (DELETE FROM %s WHERE ctid = ANY ($1) RETURNING _tm_from) SELECT array_agg(DISTINCT -_tm_from) FROM gone',
      current) INTO began USING written;
  END IF;
  IF replaced <> '{}' THEN
    EXECUTE format(
      'WITH back AS (DELETE FROM %2$s WHERE ctid = ANY ($1) RETURNING *), '
      'put AS (INSERT INTO %1$s (%3$s) SELECT %3$s FROM back WHERE NOT -_tm_from <@ $2) '
      'SELECT array_agg(DISTINCT _tm_to) FROM back',
      current, undo,
      (SELECT string_agg(quote_ident(attname), ', ') FROM pg_attribute
       WHERE attrelid = current AND attnum > 0 AND NOT attisdropped AND attgenerated = '' AND attname <> '_tm_to'))
    INTO ended USING replaced, tags;
  END IF;
  IF began || ended IS NOT NULL THEN
    PERFORM tidemark_data.kill_streams(began || ended);
  END IF;
END $$;

-- Revokes all uncommitted rows of a table, by a scan.
CREATE FUNCTION tidemark_data.revoke_table(id int4, current text, undo text) RETURNS void
  LANGUAGE plpgsql SET enable_seqscan = on AS $$
DECLARE
  tags int8multirange;
  firsts int8[];
BEGIN
  WITH changed AS (
    UPDATE tidemark_data.tag_range SET tables = array_remove(tables, id)
    WHERE id = ANY (tables) AND state <> 'COMMITTED' RETURNING first_tag, last_tag)
  SELECT range_agg(int8range(first_tag, last_tag + 1)), array_agg(first_tag) INTO tags, firsts FROM changed;
  IF tags IS NOT NULL THEN
    PERFORM tidemark_data.kill_streams(firsts);
    EXECUTE format(
      'SELECT tidemark_data.revoke_rows(%1$L, %2$L, ARRAY(SELECT ctid FROM %1$s WHERE -_tm_from <@ $1), '
      'ARRAY(SELECT ctid FROM %2$s WHERE _tm_to <@ $1), $1)', current, undo) USING tags;
  END IF;
END $$;

-- For a table whose storage is set aside at this LSN. The rows there stay as they are, and so do their tags' ranges.
CREATE FUNCTION tidemark_data.retire_tags(id int4, lsn int8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  firsts int8[];
BEGIN
  WITH changed AS (
    UPDATE tidemark_data.tag_range
    SET tables = array_remove(tables, id), retired = retired || id, needed_until = greatest(needed_until, lsn)
    WHERE id = ANY (tables) RETURNING first_tag)
  SELECT array_agg(first_tag) INTO firsts FROM changed;
  IF firsts IS NOT NULL THEN
    PERFORM tidemark_data.kill_streams(firsts);
  END IF;
END $$;
