-- See PartitionGroups. A group of neighbouring partitions is a view, so that it is read with its owner's rights. Readers
-- cannot name it, as they have no right on this schema. A function of the same name stands in front of it, since PostgreSQL
-- locks and expands a view at once, but a function only when it comes to plan it. A group of groups is only a function.

CREATE FUNCTION tidemark_data.make_group(name text, query text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  EXECUTE format(
    'CREATE OR REPLACE FUNCTION %1$s(bool) RETURNS SETOF record LANGUAGE sql STABLE PARALLEL SAFE BEGIN ATOMIC %2$s; END; '
    'GRANT EXECUTE ON FUNCTION %1$s(bool) TO PUBLIC', name, query);
END $$;

-- The views of the groups that have this storage in them.
CREATE FUNCTION tidemark_data.groups_on(versions regclass) RETURNS SETOF regclass LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT DISTINCT view::regclass
  FROM (SELECT (SELECT ev_class FROM pg_rewrite WHERE oid = objid) FROM pg_depend
        WHERE (refclassid, refobjid, classid) = ('pg_class'::regclass, versions, 'pg_rewrite'::regclass) OFFSET 0) users(view)
  WHERE view::regclass::text ^@ 'tidemark_data.group_';
END $$;

-- Its name tells all that it is made of, so the next view of the parent finds it again unless that has changed.
CREATE FUNCTION tidemark_data.group_of_tables(prefix text, query text, storage regclass[]) RETURNS text LANGUAGE plpgsql AS $$
DECLARE
  name text := prefix || md5(query || (
    SELECT string_agg(concat_ws(' ', attrelid, attnum, attname, atttypid, xmin), ',' ORDER BY attrelid, attnum)
    FROM pg_attribute WHERE attrelid = ANY (storage::oid[]) AND attnum > 0));
BEGIN
  IF (to_regclass(name) IN (SELECT tidemark_data.groups_on(storage[1])) AND to_regproc(name) IS NOT NULL) IS NOT TRUE THEN
    EXECUTE format('CREATE OR REPLACE VIEW %s AS %s', name, query);
    PERFORM tidemark.make_private(name::regclass), tidemark_data.forbid_row_locks(name::regclass);
    EXECUTE format('GRANT SELECT ON %s TO PUBLIC', name);
    PERFORM tidemark_data.make_group(name, 'TABLE ' || name);
  END IF;
  RETURN name;
END $$;

-- Makes the function "root", which gives the rows of all "members". If its argument is true, it does so by a tree.
-- The WITH keeps a group of the tree from being planned before its bounds are tested, and a volatile argument keeps the
-- way that is not taken from being planned at all.
-- A group begins at each table whose hash is the least among its neighbours', so a roll leaves the other groups as they are.
CREATE FUNCTION tidemark_data.group_partitions(prefix text, root text, key text, type text, columns text, declarations text,
  members jsonb) RETURNS void LANGUAGE plpgsql SET jit = off AS $$
DECLARE
  branch text := 'SELECT %s, _tm_within AND %s AS _tm_within, _tm_attached FROM %s';
  call text := '%s(%s) AS _tm_group(%s)';
  later text := '(WITH _tm_later AS (SELECT) SELECT * FROM %s) _tm_group';
  level jsonb;
BEGIN
  EXECUTE format($query$
    SELECT jsonb_agg(groups ORDER BY first) FROM (
      SELECT tidemark_data.group_of_tables($2, string_agg(branch, ' UNION ALL ' ORDER BY place), array_agg(versions ORDER BY place)) AS name,
        min(place) AS first, (array_agg(low ORDER BY place))[1] AS low,
        max(reach) AS reach, (array_agg(beyond || ' ' || quote_literal(high) ORDER BY reach DESC))[1] AS beyond
      FROM (
        SELECT *, count(*) FILTER (WHERE begins) OVER (ORDER BY place) AS number
        FROM (
          SELECT *, hashoid(versions) = min(hashoid(versions)) OVER (ORDER BY place ROWS BETWEEN 2 PRECEDING AND 3 FOLLOWING) AS begins
          FROM (
            SELECT *, row_number() OVER (ORDER BY low::%1$s, versions) AS place,
              row_number() OVER (ORDER BY high::%1$s, beyond = '>') AS reach
            FROM jsonb_to_recordset($1) member(branch text, versions regclass, low text, beyond text, high text)) sorted) cut) numbered
      GROUP BY number) groups$query$, type)
  INTO level USING members, prefix;
  PERFORM tidemark_data.make_group(root || '_all', string_agg('TABLE ' || name, ' UNION ALL ' ORDER BY first))
  FROM jsonb_to_recordset(level) each(name text, first int);
  LOOP
    SELECT jsonb_agg(jsonb_build_object('name', name, 'first', first, 'low', low, 'reach', reach, 'beyond', beyond,
      'made', tidemark_data.make_group(name, query)::text)) INTO level
    FROM (
      SELECT concat_ws('_', root, jsonb_array_length(level), number) AS name, min(first) AS first, (array_agg(low ORDER BY first))[1] AS low,
        max(reach) AS reach, (array_agg(beyond ORDER BY reach DESC))[1] AS beyond,
        string_agg(
          format(branch, columns, format('(%1$I < %2$L) IS NOT TRUE AND (%1$I %3$s) IS NOT TRUE', key, low, beyond),
            format(later, format(call, name, 'true', declarations))),
          ' UNION ALL ' ORDER BY first) AS query
      FROM (
        SELECT *, (row_number() OVER (ORDER BY first) - 1) / 16 AS number
        FROM jsonb_to_recordset(level) each(name text, first int, low text, reach int, beyond text)) numbered
      GROUP BY number) groups;
    EXIT WHEN jsonb_array_length(level) = 1;
  END LOOP;
  PERFORM tidemark_data.make_group(root, concat_ws(' UNION ALL ',
    format(branch, columns, '$1', format(call, level -> 0 ->> 'name', '$1 OR random() > 0', declarations)),
    format(branch, columns, 'NOT $1', format(call, root || '_all', 'NOT $1 OR random() > 0', declarations))));
END $$;

CREATE FUNCTION tidemark_data.drop_unused_groups(prefix text) RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
DECLARE
  start name := split_part(prefix, '.', 2);
  unused text;
BEGIN
  LOOP
    FOR unused IN
      SELECT 'tidemark_data.' || proname FROM pg_proc p
      WHERE proname BETWEEN start AND (start || '~')::name AND pronamespace = 'tidemark_data'::regnamespace
        AND NOT EXISTS (SELECT FROM pg_depend WHERE (refclassid, refobjid) = (p.tableoid, p.oid) OFFSET 0)
    LOOP
      PERFORM tidemark_data.discard('FUNCTION', unused), tidemark_data.discard('VIEW', unused);
    END LOOP;
    EXIT WHEN NOT FOUND;
  END LOOP;
END $$;

-- Whether the statement reads this parent alone, compares its key with a value, and wants no first rows of an order. The tree
-- gives a join no index probes, and gives no order. That goes by the statement's words; the answer is the same either way.
-- Not truly IMMUTABLE: the planner calls it.
CREATE FUNCTION tidemark_data.prunes_planning(parent text, key text) RETURNS boolean LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE AS $$
DECLARE
  words text COLLATE "C";
BEGIN
  GET DIAGNOSTICS words = PG_CONTEXT;
  words := CASE strpos(words, chr(10)) WHEN 0 THEN current_query() ELSE words END;
  words := regexp_replace(replace(lower(words), '"', ''), $re$\mextract\s*[(]\s*\w+\s+from\M$re$, '', 'g');
  RETURN (words !~ $re$\mfrom\M.*\m(?:from|select)\M|\morder\s+by\M.*\m(?:limit|fetch)\M$re$
    AND (words !~ $re$\m(?:min|max)\s*[(]$re$ OR words ~ $re$\mgroup\s+by\M$re$)
    AND substring(words FROM $re$\mfrom\s+(?:\w+[.])?(\w+)(?:\s+as)?(?:\s+\w+)?\s+where\M$re$) = lower(parent COLLATE "C")
    AND lower(key COLLATE "C") IN (
      SELECT compared[1]
      FROM regexp_matches(words, $re$(\w+)(?:\s*(?:[<>]=?|=)|\s+between|\s+in\s*[(])\s*(?![\s<=>]|current_|now\M)$re$, 'g') compared)) IS TRUE;
END $$;
GRANT EXECUTE ON FUNCTION tidemark_data.prunes_planning TO PUBLIC;
