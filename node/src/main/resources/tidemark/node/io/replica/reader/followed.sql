-- How the source's views, routines, types and grants get to where readers connect. See the package io.replica.follow.

-- One row for each of the source's objects.
-- "wanted" is its WantedObject, and null once it is dropped. "made" is a digest of what was last made of that.
-- "relation", "routine" or "type" is the object here. A table has its view, and in "routine" its filter (row-filter.sql).
-- "granted" are the source's grants on it, and "own_grants" the replica's, while it is being made anew.
-- "formers" are its earlier views, which users have built on (see FormerViews).
-- "since" and "limits" are what a table's view was last made with.
-- "rebinds": it uses something that has been replaced. "due_at": the LSN from which it has to be looked at again.
-- "is_absent": it is a table that is not replicated. For "blocks", see note_lack().
-- "fingerprint" and a view's "column_names" are those with which it was last made. "former_routines" are like "formers".
-- "adopted": it is a user's, unchanged since it was taken over, and had these grants then.
CREATE TABLE tidemark_data.followed (
  object int4, kind text, wanted jsonb, made text, made_name text, relation regclass, routine regprocedure, type regtype,
  granted jsonb NOT NULL DEFAULT '[]', own_grants jsonb NOT NULL DEFAULT '[]', formers regclass[], since int8,
  limits jsonb, rebinds bool NOT NULL DEFAULT false, due_at int8, problem text,
  is_absent bool NOT NULL DEFAULT false, blocks text[],
  fingerprint text, column_names name[], former_routines regprocedure[], adopted jsonb, PRIMARY KEY (object, kind));
CREATE INDEX ON tidemark_data.followed (relation);
CREATE INDEX ON tidemark_data.followed (routine);
CREATE INDEX ON tidemark_data.followed (type);
CREATE INDEX ON tidemark_data.followed (kind, (wanted ->> 'name'));
CREATE INDEX ON tidemark_data.followed (due_at) WHERE due_at IS NOT NULL;
CREATE INDEX ON tidemark_data.followed (object) WHERE problem IS NOT NULL OR is_absent;

-- What has been replaced, and is dropped once no reader uses it.
CREATE TABLE tidemark_data.spent (relation regclass, routine regprocedure, type regtype);

-- One row: what the objects were last followed for before readers were let in: a copy's filling, or a head's catalog.
CREATE TABLE tidemark_data.following AS SELECT ''::text AS mark;

CREATE VIEW tidemark.not_carried AS
SELECT CASE kind WHEN 'TABLE' THEN 'access to table' WHEN 'SCHEMA' THEN 'access to schema'
    WHEN 'CHECK' THEN 'check of domain' WHEN 'REVOCATION' THEN 'revocation on' ELSE lower(kind) END AS kind,
  concat(wanted ->> 'name', CASE kind WHEN 'ROUTINE' THEN '(' || (wanted ->> 'arguments') || ')' END) AS name,
  problem AS reason
FROM tidemark_data.followed WHERE problem IS NOT NULL AND kind NOT IN ('EXTENSION', 'TYPE', 'PREREQUISITE')
UNION ALL
SELECT 'name', format('%I.%I', schema, name), format('it was that of %I.%I; rename or drop that on the replica', schema, aside)
FROM tidemark.contested_names c
WHERE EXISTS (SELECT FROM tidemark_data.followed WHERE kind = 'TABLE' AND wanted ->> 'name' = format('%I.%I', c.schema, c.name))
UNION ALL
SELECT kind, name, 'searches are refused until it is as on the source; alter it on every server of the site, and rebuild the indexes that use it'
FROM tidemark.unlike_text_search
UNION ALL
SELECT 'grants to role', quote_ident(role),
  format('on the source it does not have these members; run on the replica: REVOKE %I FROM %s', role,
    string_agg(quote_ident(member), ', ' ORDER BY member))
FROM tidemark.extra_memberships GROUP BY role
HAVING EXISTS (SELECT FROM tidemark_data.followed WHERE wanted -> 'grants' @> jsonb_build_array(jsonb_build_object('role', role)))
UNION ALL
SELECT 'revocation from role', quote_ident(name), 'it is refused, since it keeps what it has lost there; run on the replica: ' || remedy
FROM (SELECT name, tidemark.remedy_for(name) FROM tidemark.source_roles WHERE cardinality(unsettled) > 0 OR unset IS NOT NULL OFFSET 0)
  stale(name, remedy)
WHERE remedy IS NOT NULL;

-- Null if the object is not here, or has been dropped by hand.
CREATE FUNCTION tidemark_data.present(f tidemark_data.followed) RETURNS oid LANGUAGE plpgsql AS $$
BEGIN
  RETURN CASE CASE WHEN f.kind IN ('CAST', 'OPERATOR', 'CHECK') THEN 'ROUTINE' ELSE f.kind END
    WHEN 'ROUTINE' THEN (SELECT oid FROM pg_proc WHERE oid = f.routine)
    WHEN 'TYPE' THEN (SELECT oid FROM pg_type WHERE oid = f.type)
    WHEN 'SCHEMA' THEN to_regnamespace(f.made_name)::oid
    ELSE (SELECT oid FROM pg_class WHERE oid = f.relation) END;
END $$;

CREATE FUNCTION tidemark_data.column_names(view oid) RETURNS name[] LANGUAGE plpgsql AS $$
BEGIN
  RETURN ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = view AND attnum > 0 ORDER BY attnum);
END $$;

-- Changes whenever the definition of a view or routine does, and takes no lock on it. A restore changes it too, and also
-- its first word.
CREATE FUNCTION tidemark_data.fingerprint(kind text, id oid) RETURNS text LANGUAGE plpgsql STRICT AS $$
BEGIN
  RETURN 'tidemark_data.followed'::regclass::oid || ' ' || CASE kind
    WHEN 'VIEW' THEN (
      SELECT concat_ws(' ', xmin, (SELECT reloptions FROM pg_class WHERE oid = id), hash_array(tidemark_data.column_names(id)))
      FROM pg_rewrite WHERE (ev_class, rulename) = (id, '_RETURN'))
    WHEN 'ROUTINE' THEN (
      SELECT hashtextextended(concat(prosrc, prosqlbody, proargdefaults, proconfig, prosecdef, proisstrict, provolatile) COLLATE "C", 0)::text
      FROM pg_proc WHERE oid = id) END;
END $$;

-- The views and routines that someone has altered here.
CREATE VIEW tidemark_data.altered AS
SELECT object, kind, made_name AS name FROM tidemark_data.followed
WHERE CASE WHEN split_part(fingerprint, ' ', 1) = tableoid::text
  THEN fingerprint <> tidemark_data.fingerprint(kind, coalesce(relation::oid, routine::oid)) END;

-- What has the object's name here.
CREATE FUNCTION tidemark_data.holder_of(wanted jsonb) RETURNS oid LANGUAGE plpgsql AS $$
DECLARE
  parts name[] := parse_ident(wanted ->> 'name');
  space oid := to_regnamespace(quote_ident(parts[1]));
BEGIN
  RETURN CASE wanted ->> 'kind'
    WHEN 'ROUTINE' THEN (
      SELECT oid FROM pg_proc
      WHERE (proname, pronamespace) = (parts[2], space)
        AND replace(oidvectortypes(proargtypes), '"', '') = replace(wanted ->> 'arguments', '"', '') LIMIT 1)
    WHEN 'TYPE' THEN (SELECT oid FROM pg_type WHERE (typname, typnamespace) = (parts[2], space))
    ELSE (SELECT oid FROM pg_class WHERE (relname, relnamespace) = (parts[2], space)) END;
END $$;

-- The tables that have ceased to be replicated, though the source has not changed them.
CREATE VIEW tidemark_data.newly_absent AS
SELECT object
FROM (
  SELECT object, wanted FROM tidemark_data.followed
  WHERE kind = 'TABLE' AND NOT is_absent AND wanted IS NOT NULL AND due_at IS NULL
    AND NOT EXISTS (SELECT FROM pg_class WHERE oid = relation AND relnamespace <> (SELECT to_regnamespace('tidemark_retired_views')))
  OFFSET 0) without_view
WHERE tidemark_data.holder_of(wanted) IS NULL;

-- The views, routines, types and other objects that use an object, or its row type. A wrapper counts as one with the
-- cast, operator or check that calls it (hooks.sql).
CREATE FUNCTION tidemark_data.users_of(kind text, id oid) RETURNS SETOF oid LANGUAGE plpgsql ROWS 2 AS $$
BEGIN
  RETURN QUERY SELECT DISTINCT dependent
  FROM (
      SELECT 'pg_proc'::regclass, id WHERE kind = 'ROUTINE'
      UNION ALL
      SELECT classid, objid FROM pg_depend
      WHERE (refclassid, refobjid, classid) = ('pg_proc'::regclass, id, 'pg_operator'::regclass) AND kind = 'ROUTINE'
      UNION ALL
      SELECT part.* FROM pg_type y,
        LATERAL (VALUES ('pg_class'::regclass, typrelid), ('pg_type', y.oid), ('pg_type', typarray)) part
      WHERE y.oid = CASE kind WHEN 'TYPE' THEN id WHEN 'VIEW' THEN (SELECT reltype FROM pg_class WHERE oid = id) END
    ) own(catalog, part),
    LATERAL (
      SELECT CASE classid
        WHEN 'pg_rewrite'::regclass THEN (SELECT ev_class FROM pg_rewrite WHERE oid = objid)
        WHEN 'pg_class'::regclass THEN (SELECT CASE relkind WHEN 'c' THEN reltype ELSE oid END FROM pg_class WHERE oid = objid)
        WHEN 'pg_operator'::regclass THEN (SELECT oprcode::oid FROM pg_operator WHERE oid = objid)
        WHEN 'pg_cast'::regclass THEN (SELECT nullif(castfunc, 0) FROM pg_cast WHERE oid = objid)
        WHEN 'pg_constraint'::regclass THEN (SELECT oid FROM pg_constraint WHERE oid = objid AND contypid = 0)
        ELSE objid END
      FROM pg_depend WHERE refclassid = catalog AND refobjid = part AND deptype = 'n' OFFSET 0) found(dependent)
  WHERE dependent <> id;
END $$;

-- The other way round.
CREATE FUNCTION tidemark_data.used_by(kind text, id oid) RETURNS TABLE (refclassid oid, refobjid oid) LANGUAGE plpgsql ROWS 5 AS $$
#variable_conflict use_column
BEGIN
  RETURN QUERY SELECT used.*
  FROM (
      SELECT tableoid, oid FROM pg_rewrite WHERE ev_class = id AND kind = 'VIEW'
      UNION ALL SELECT 'pg_proc'::regclass, id WHERE kind IN ('ROUTINE', 'FILTER')
      UNION ALL SELECT 'pg_type'::regclass, id WHERE kind = 'TYPE'
      UNION ALL SELECT 'pg_policy'::regclass, id WHERE kind = 'POLICY'
      UNION ALL SELECT 'pg_class'::regclass, typrelid FROM pg_type WHERE oid = id AND kind = 'TYPE') own(catalog, part),
    LATERAL (SELECT DISTINCT refclassid, refobjid FROM pg_depend WHERE classid = catalog AND objid = part AND deptype = 'n') used;
END $$;

-- A table's view may be ahead of the LSN, and have other names by now. It refuses readers until that is published, and
-- what uses it is then made again. This gives the first such LSN, if any.
CREATE FUNCTION tidemark_data.awaited_by(word text, id oid, lsn int8) RETURNS int8 LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT min((SELECT min(since) FROM tidemark_data.followed WHERE relation = refobjid AND since > lsn))
    FROM tidemark_data.used_by(word, id));
END $$;

-- What follows ALTER or DROP.
CREATE FUNCTION tidemark_data.target(kind text, id oid) RETURNS text LANGUAGE sql STABLE
RETURN concat((SELECT 'MATERIALIZED ' FROM pg_class WHERE kind = 'VIEW' AND oid = id AND relkind = 'm'), kind)
  || ' ' || CASE kind WHEN 'VIEW' THEN id::regclass::text WHEN 'TYPE' THEN id::regtype::text ELSE id::regprocedure::text END;

CREATE FUNCTION tidemark_data.followed_users_of(word text, id oid) RETURNS TABLE (object int4, kind text)
  LANGUAGE plpgsql ROWS 2 AS $$
BEGIN
  RETURN QUERY SELECT DISTINCT found.* FROM tidemark_data.users_of(word, id) dependent,
    LATERAL (
      SELECT f.object, f.kind FROM tidemark_data.followed f WHERE relation = dependent
      UNION ALL SELECT f.object, f.kind FROM tidemark_data.followed f WHERE routine = dependent
      UNION ALL SELECT f.object, f.kind FROM tidemark_data.followed f WHERE type = dependent
      UNION ALL SELECT serves, 'VIEW' FROM tidemark_data.owners_view WHERE filter = dependent
      OFFSET 0) found;
END $$;
