-- How a carried type becomes one of those that are made with the tables.

-- A table is about to need a type of this name. What has it now goes on under another, until that is published.
CREATE FUNCTION tidemark_data.yield_name(type_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  holder record;
BEGIN
  FOR holder IN
    UPDATE tidemark_data.followed f SET made = NULL, due_at = 0
    FROM pg_type y JOIN pg_namespace n ON n.oid = typnamespace, parse_ident(type_name, false) parts -- It may be an array's.
    WHERE (nspname, typname) = (parts[1]::name, parts[2]::name) AND (type = y.oid OR relation = typrelid AND kind = 'VIEW')
    RETURNING kind, coalesce(type::oid, relation::oid) AS id
  LOOP
    PERFORM tidemark_data.move_aside(holder.kind, holder.id);
  END LOOP;
  PERFORM tidemark_data.remove_stub(s) FROM tidemark_data.stubs s WHERE relation::text = type_name;
  UPDATE tidemark_data.followed SET rebinds = true
  WHERE tidemark_data.is_hook(kind) AND wanted -> 'hook' -> 'types' ?| ARRAY[type_name, type_name || '[]'];
END $$;

-- Gives an enum the labels of another, unless it has to change in another way. ALTER TYPE would keep them from being
-- used in this transaction. PostgreSQL orders a label with an odd OID by its position.
CREATE FUNCTION tidemark_data.add_labels(id oid, model oid) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
  present name[] := ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = id ORDER BY enumsortorder);
  labels name[] := ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid = model ORDER BY enumsortorder);
  label name;
  place float4 := (SELECT ceil(coalesce(max(enumsortorder), 0)) FROM pg_enum WHERE enumtypid = id);
  fresh oid;
BEGIN
  IF present = labels OR present <> ARRAY(SELECT each FROM unnest(labels) each WHERE each = ANY (present)) THEN
    RETURN present = labels;
  END IF;
  FOREACH label IN ARRAY labels LOOP
    place := place + 1;
    UPDATE pg_enum SET enumsortorder = place WHERE (enumtypid, enumlabel) = (id, label);
    CONTINUE WHEN FOUND;
    LOOP
      fresh := pg_nextoid('pg_enum', 'oid', 'pg_enum_oid_index');
      EXIT WHEN fresh::int8 % 2 = 1;
    END LOOP;
    INSERT INTO pg_enum (oid, enumtypid, enumsortorder, enumlabel) VALUES (fresh, id, place, label);
  END LOOP;
  RETURN true;
END $$;

-- What a domain or a composite type is built from.
CREATE FUNCTION tidemark_data.parts_of_type(id oid) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
  RETURN (
    SELECT (typtype, typnamespace, typbasetype, typtypmod, typcollation,
      ARRAY(SELECT (attname, atttypid, atttypmod, attcollation) FROM pg_attribute WHERE attrelid = typrelid ORDER BY attnum))::text
    FROM pg_type WHERE oid = id);
END $$;

-- Follows the making of that type. If the carried one can serve, it gets its name back, since users' tables may have it.
CREATE FUNCTION tidemark_data.keep_carried_type(source_oid int4, type_name text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  carried regtype := (SELECT tidemark_data.present(f) FROM tidemark_data.followed f WHERE (object, kind) = (source_oid, 'TYPE'));
BEGIN
  IF (CASE WHEN carried IS NULL THEN false WHEN tidemark_data.parts_of_type(carried) = tidemark_data.parts_of_type(to_regtype(type_name))
      THEN tidemark_data.add_labels(carried, to_regtype(type_name)) END) THEN
    EXECUTE format('DROP TYPE %s; ALTER TYPE %s RENAME TO %I', type_name, carried, (parse_ident(type_name))[2]);
    UPDATE tidemark_data.followed SET type = NULL WHERE (object, kind) = (source_oid, 'TYPE');
  END IF;
END $$;
