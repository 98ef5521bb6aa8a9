-- The names of columns that were dropped or renamed; see FreedColumns. A "cover" is a placeholder
-- that has taken the name of a view until an LSN is published. Its comment says what that view is called meanwhile.
-- One that keeps a table's name beside a new type covers nothing, or a composite type's row in pg_class.

CREATE VIEW tidemark_data.covers AS
SELECT v.oid AS cover, nspname, v.relname, format('%I.%I', nspname, v.relname) AS name, note[2]::numeric AS until,
  (SELECT oid FROM pg_class
   WHERE (relname, relnamespace) = (note[1]::name, v.relnamespace)
     AND (relkind = 'c' OR tidemark.is_replicated_view(oid))) AS covered
FROM pg_depend JOIN pg_rewrite r ON r.oid = objid JOIN pg_class v ON v.oid = ev_class
  JOIN pg_namespace n ON n.oid = relnamespace,
  regexp_match(obj_description(v.oid, 'pg_class'), '^Covers (_tm_covered_\w+) until ([0-9]{1,19})$') note
WHERE (classid, refclassid) = ('pg_rewrite'::regclass, 'pg_proc'::regclass)
  AND refobjid = to_regproc('tidemark_data.exists_until') AND note IS NOT NULL AND tidemark.is_replicated_view(v.oid);

-- The view of Tidemark's that has this name, or would without a cover. The cover stays until the transaction ends.
CREATE FUNCTION tidemark_data.view_under(wanted text) RETURNS regclass LANGUAGE plpgsql AS $$
DECLARE
  holder oid := to_regclass(wanted);
BEGIN
  -- to_regclass() learns of a publishing transaction a moment after a snapshot does. A lock brings it up to date.
  IF holder IN (SELECT cover FROM tidemark_data.covers)
    OR holder IS NOT NULL AND NOT EXISTS (SELECT FROM pg_class WHERE oid = holder AND relname = (parse_ident(wanted))[2]::name)
  THEN
    EXECUTE format('ALTER VIEW IF EXISTS %s RESET (check_option)', wanted);
    holder := to_regclass(wanted);
  END IF;
  RETURN coalesce((SELECT coalesce(covered, 0) FROM tidemark_data.covers WHERE cover = holder), holder);
END $$;

-- Gives these names back to their views. Returns, for each, the columns that readers could name so far.
CREATE FUNCTION tidemark_data.uncover(names text[]) RETURNS jsonb LANGUAGE plpgsql AS $$
DECLARE
  columns jsonb;
  due record;
BEGIN
  PERFORM tidemark_data.view_under(name) FROM tidemark_data.covers
  WHERE ARRAY[nspname, relname] IN (SELECT parse_ident(unnest(names))::name[]);
  SELECT jsonb_object_agg(
      format('%I.%I', nspname, relname),
      (SELECT coalesce(
         jsonb_object_agg(attname, CASE WHEN atttypid < 16384 THEN format_type(atttypid, atttypmod) ELSE 'text' END), '{}')
       FROM pg_attribute WHERE attrelid = v.oid AND attnum > 0 AND NOT attname ^@ '_tm_'))
  INTO columns
  FROM (SELECT DISTINCT parse_ident(unnest(names))::name[]) given(parts)
    JOIN pg_namespace n ON nspname = parts[1] JOIN pg_class v ON (relname, relnamespace) = (parts[2], n.oid)
  WHERE tidemark.is_replicated_view(v.oid);
  FOR due IN
    SELECT * FROM tidemark_data.covers WHERE ARRAY[nspname, relname] IN (SELECT parse_ident(unnest(names))::name[])
  LOOP
    PERFORM tidemark_data.in_same_schema(
      due.nspname,
      format('SELECT tidemark_data.discard(''VIEW'', %L);', due.cover::regclass)
        || CASE (SELECT relkind FROM pg_class WHERE oid = due.covered)
          WHEN 'v' THEN format('ALTER VIEW %s RENAME TO %I', due.covered::regclass, due.relname)
          WHEN 'c' THEN format('UPDATE pg_class SET relname = %L WHERE oid = %s::oid', due.relname, due.covered)
          ELSE '' END);
  END LOOP;
  RETURN coalesce(columns, '{}');
END $$;

-- The statements that make a cover under this name.
CREATE FUNCTION tidemark_data.cover_script(name text, columns text, column_names text, aside text, until int8)
  RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN format(
    'CREATE VIEW %1$s AS SELECT * FROM tidemark_data.refusal() AS (%2$s) '
    'WHERE (SELECT tidemark.guard()) AND (SELECT tidemark_data.exists_until(%1$L, 9223372036854775807)); '
    'COMMENT ON VIEW %1$s IS ''Covers %4$s until %5$s''; GRANT SELECT, SELECT (%3$s) ON %1$s TO PUBLIC; '
    'SELECT tidemark_data.refuse_partial_dumps(%1$L)',
    name, columns, column_names, aside, until);
END $$;

-- Covers the views that lack a column of those that uncover() has returned. A cover has the view's own
-- columns too, with their types. Only a superuser can take it off without a lock, and refuse what is made on it.
CREATE FUNCTION tidemark_data.cover(earlier jsonb, until int8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  due record;
BEGIN
  FOR due IN
    SELECT name, parts[1] AS schema, '_tm_covered_' || replace(gen_random_uuid()::text, '-', '') AS aside,
      string_agg(format('%I %s', each.column_name, each.type), ', ' ORDER BY place) AS columns,
      string_agg(quote_ident(each.column_name), ', ') AS column_names
    FROM jsonb_each(earlier) held(name, columns), parse_ident(name) parts,
      LATERAL (
        SELECT attname::text, concat(format_type(atttypid, atttypmod), tidemark_data.collate_clause(attcollation)), attnum
        FROM pg_attribute WHERE attrelid = to_regclass(name) AND attnum > 0
        UNION ALL
        SELECT key, value, NULL FROM jsonb_each_text(columns)
        WHERE NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass(name) AND attname = key::name)
      ) each(column_name, type, place)
    WHERE current_setting('is_superuser')::bool
    GROUP BY name, parts
    HAVING bool_or(place IS NULL) AND count(*) <= 1600 AND tidemark.is_replicated_view(to_regclass(name))
  LOOP
    PERFORM tidemark_data.in_same_schema(
      due.schema,
      format('ALTER VIEW %s RENAME TO %I; ', due.name, due.aside)
        || tidemark_data.cover_script(due.name, due.columns, due.column_names, due.aside, until));
  END LOOP;
END $$;

-- Keeps those of the names that a type of Tidemark's has taken. A query finds a table in pg_class and a type in pg_type,
-- so the cover takes the name only in the former, and its row type has another.
CREATE FUNCTION tidemark_data.cover_types(earlier jsonb, until int8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  due record;
  first_name text;
BEGIN
  FOR due IN
    SELECT nspname, typname, typrelid, replace(gen_random_uuid()::text, '-', '') AS tag,
      (SELECT string_agg(format('%I %s, ', key, value), '') FROM jsonb_each_text(columns)) AS columns,
      (SELECT string_agg(format('%I, ', key), '') FROM jsonb_each_text(columns)) AS column_names
    FROM jsonb_each(earlier) held(name, columns), parse_ident(name) parts
      JOIN pg_namespace n ON nspname = parts[1]::name JOIN pg_type ON (typname, typnamespace) = (parts[2]::name, n.oid)
    WHERE current_setting('is_superuser')::bool AND pg_has_role(typowner, current_user, 'USAGE')
      AND (SELECT count(*) < 1600 FROM jsonb_object_keys(columns))
      AND NOT EXISTS (SELECT FROM pg_class WHERE (relname, relnamespace) = (typname, n.oid) AND relkind <> 'c')
  LOOP
    first_name := format('%I._tm_beside_%s', due.nspname, due.tag);
    PERFORM tidemark_data.in_same_schema(
      due.nspname,
      tidemark_data.cover_script(
        first_name, concat(due.columns, '_tm_refuse bool'), concat(due.column_names, '_tm_refuse'),
        '_tm_covered_' || due.tag, until));
    UPDATE pg_class SET relname = '_tm_covered_' || due.tag WHERE oid = due.typrelid;
    UPDATE pg_class SET relname = due.typname WHERE oid = first_name::regclass;
  END LOOP;
END $$;

-- In the transaction that publishes an LSN: exchanges the names of each cover that is due and of its view, and leaves
-- the cover to release_names(). ALTER VIEW would wait for readers, so this writes the catalogs itself. A cover that a
-- worker has locked is about to be replaced.
CREATE FUNCTION tidemark_data.lift_covers(lsn int8) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  due record;
  spent name;
  types oid[];
  names name[];
BEGIN
  FOR due IN
    SELECT * FROM tidemark_data.covers WHERE until <= lsn
    LIMIT current_setting('max_locks_per_transaction')::int8 * current_setting('max_connections')::int8 / 2
  LOOP
    BEGIN
      EXECUTE format('LOCK %s IN SHARE UPDATE EXCLUSIVE MODE NOWAIT', due.name);
      CONTINUE WHEN to_regclass(due.name) IS DISTINCT FROM due.cover;
      PERFORM FROM pg_class WHERE oid IN (due.cover, due.covered) FOR UPDATE NOWAIT;
      EXECUTE format('COMMENT ON VIEW %s IS ''The table lost this name at %s''', due.name, due.until);
      spent := '_tm_spent_' || replace(gen_random_uuid()::text, '-', '');
      SELECT ARRAY[y.oid, a.oid], ARRAY[y.typname, a.typname] INTO types, names
      FROM pg_class c JOIN pg_type y ON y.oid = reltype JOIN pg_type a ON a.oid = y.typarray WHERE c.oid = due.cover;
      UPDATE pg_class SET relname = spent WHERE oid = due.cover;
      UPDATE pg_type SET typname = CASE oid WHEN types[1] THEN spent ELSE '_' || spent END WHERE oid = ANY (types);
      SELECT ARRAY[y.oid, y.typarray] INTO types FROM pg_class c JOIN pg_type y ON y.oid = reltype
      WHERE c.oid = due.covered AND relkind = 'v';
      UPDATE pg_class SET relname = due.relname WHERE oid = due.covered;
      UPDATE pg_type SET typname = names[array_position(types, oid)] WHERE oid = ANY (types);
    EXCEPTION WHEN OTHERS THEN
      NULL;
    END;
  END LOOP;
END $$;
