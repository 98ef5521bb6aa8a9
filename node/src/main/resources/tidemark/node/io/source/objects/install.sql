{silence_triggers}

{free_names}

CREATE SCHEMA {name};
COMMENT ON SCHEMA {name} IS {purpose};

-- A lock on this constraint keeps the schema from being dropped. Others could queue for an exclusive lock on the schema,
-- a type or a function, but no command takes one on a constraint before it has checked the owner. Since it mentions the
-- schema, a drop locks it before the objects that follow.
CREATE DOMAIN {name}.anchor AS pg_catalog.bool CONSTRAINT anchor CHECK ('{name}'::pg_catalog.regnamespace IS NOT NULL);

-- The format of the installation; see SourceUpgrade.
CREATE FUNCTION {name}.stored_format() RETURNS pg_catalog.int4 LANGUAGE sql IMMUTABLE
  SET search_path = pg_catalog, pg_temp AS 'SELECT {written}';

{secret}

{own_ids}

-- An age below which no transaction id has been given out yet. It spares is-own-row.sql a call for each frozen row.
-- PostgreSQL does not tell the next id, but refuses to give the status of a later one.
CREATE FUNCTION {name}.age_of_future_ids() RETURNS int8
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET exit_on_error = off AS $body$
DECLARE
  top xid8 := pg_current_xact_id_if_assigned();
  ahead int8 := 16;
BEGIN
  WHILE top IS NOT NULL LOOP
    PERFORM pg_xact_status((top::text::int8 + ahead)::text::xid8);
    ahead := ahead * 2;
  END LOOP;
  RETURN 1; -- The transaction has written nothing.
EXCEPTION WHEN invalid_parameter_value THEN
  RETURN age(top::xid) - ahead;
END $body$;

-- Logical messages

-- Writes a logical message into the WAL. Its content is "savepoint kind json", from $1, $2 and $3, where the kind is
-- the name of a SourceMessage record. The savepoint's number is included because PostgreSQL streams a message under the
-- id of the top-level transaction. The message's prefix is a signature that is valid for this transaction alone (see
-- MessageSignature). A message that cannot be converted to UTF-8 is written as "savepoint Unconverted hex", where hex
-- encodes "kind json".
CREATE FUNCTION {name}.write_message(int8, text, json) RETURNS pg_lsn
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
DECLARE
  secret bytea := convert_to({name}.secret(), 'UTF8');
  payload bytea := convert_to(format('%s %s %s', $1, $2, $3), 'SQL_ASCII'); -- Not converted yet.
  xid bytea := int8send(pg_current_xact_id()::text::int8 & 4294967295);
BEGIN
  IF getdatabaseencoding() <> 'UTF8' THEN
    BEGIN
      payload := convert(payload, getdatabaseencoding(), 'UTF8');
    EXCEPTION WHEN untranslatable_character OR character_not_in_repertoire THEN
      -- The user's command must not fail for that. Capture converts what it can; see RowTranscoder.
      payload := convert_to(
        format('%s Unconverted %s', $1, encode(convert_to(format('%s %s', $2, $3), 'SQL_ASCII'), 'hex')), 'UTF8');
    END;
  END IF;
  IF secret IS NULL THEN
    RETURN pg_logical_emit_message(true, '{name}_unsigned', ''); -- Capture must not go on as if nothing had changed.
  END IF;
  PERFORM pg_logical_emit_message(
    true, '{name}_' || encode(sha256(secret || sha256(secret || xid || payload)), 'hex'), payload);
  -- Logical decoding orders a message by where it ends, and a row by where it begins. If the next record is a row of
  -- another savepoint, the two tie and can change places. This empty message takes the real message's place in that
  -- tie.
  RETURN pg_logical_emit_message(true, '{name}', '');
END $body$;

-- The same for a caller that does not know its savepoint, which is the highest transaction id that it has locked.
CREATE FUNCTION {name}.announce(text, json) RETURNS pg_lsn
  LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  PERFORM pg_logical_emit_message(true, '{name}', ''); -- Gives the savepoint a transaction id.
  RETURN {name}.write_message(
    (SELECT max((transactionid::text::int8 - pg_current_xact_id()::text::int8) & 4294967295) FROM pg_locks
     WHERE pid = pg_backend_pid() AND locktype = 'transactionid' AND mode = 'ExclusiveLock'), $1, $2);
END $body$;

{owed_resyncs}

{cutoff}

-- The selection of tables ---------------------------------------------------------------------------------------------

CREATE FUNCTION {name}.is_selected(oid) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT false';
CREATE FUNCTION {name}.selects_everything() RETURNS boolean LANGUAGE sql STABLE AS 'SELECT false';
CREATE FUNCTION {name}.accepted() RETURNS text[] LANGUAGE sql STABLE AS 'SELECT NULL::text[]';
CREATE FUNCTION {name}.select_tables(text[], text[], text[]) RETURNS boolean LANGUAGE plpgsql SECURITY DEFINER
  SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS {select_tables};

-- Publishing ----------------------------------------------------------------------------------------------------------

-- Anyone can write a setting. So what the triggers keep in one is sealed: no user can compute this function of the text
-- $1, and it holds for the present transaction alone.
CREATE FUNCTION {name}.seal(text) RETURNS text LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  RETURN encode(sha256(convert_to(concat_ws(' ', pg_current_xact_id(), $1, {name}.secret()), 'UTF8')), 'hex');
END $body$;

-- While Tidemark's own DDL runs, its triggers return at once.
CREATE FUNCTION {name}.is_own_ddl() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  IF pg_current_xact_id_if_assigned() IS NULL THEN
    RETURN false;
  END IF;
  RETURN coalesce(current_setting('{name}.own_ddl', true) = {name}.seal('own DDL'), false);
END $body$;

CREATE FUNCTION {name}.run_own_ddl(text, boolean) RETURNS void
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {run_own_ddl};

-- The replica identity that a table had before Tidemark changed it, or NULL; see set-identity.sql.
CREATE FUNCTION {name}.identity_note(oid) RETURNS text
  LANGUAGE plpgsql STABLE SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  RETURN (
    SELECT substring(
      description FROM '^Before Tidemark, the replica identity of this table was (DEFAULT|NOTHING|USING INDEX .+)$')
    FROM pg_description
    WHERE classoid = 'pg_type'::regclass
      AND objoid = (
        SELECT typarray FROM pg_type WHERE oid = (SELECT reltype FROM pg_class WHERE oid = $1 LIMIT 1) LIMIT 1)
    LIMIT 1);
END $body$;

CREATE FUNCTION {name}.lock_briefly(oid, text) RETURNS void LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp SET lock_timeout = 0 AS {lock_briefly};
-- The table's lock is not enough: an open GRANT holds its row in pg_class, and takes no lock on it.
CREATE FUNCTION {name}.set_identity(oid, text, text, boolean) RETURNS void LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp SET lock_timeout = '5ms' AS {set_identity};
CREATE FUNCTION {name}.restore_identity(oid) RETURNS void
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {restore_identity};
CREATE FUNCTION {name}.forget_identities() RETURNS void
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {forget_identities};
CREATE FUNCTION {name}.unpublish(oid, boolean DEFAULT false, boolean DEFAULT true) RETURNS void
  LANGUAGE plpgsql SECURITY DEFINER {settings} AS {unpublish};
CREATE FUNCTION {name}.prepare(oid, boolean, boolean) RETURNS void
  LANGUAGE plpgsql SECURITY DEFINER {settings} AS {prepare};
CREATE FUNCTION {name}.suspend_publishing(oid) RETURNS void
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {suspend_publishing};
CREATE FUNCTION {name}.resume_publishing() RETURNS void
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {resume_publishing};
CREATE FUNCTION {name}.withdraw() RETURNS boolean
  LANGUAGE plpgsql SECURITY DEFINER {settings} SET lock_timeout = '200ms' AS {withdraw};

-- Lets the calling role copy the table $1.
CREATE FUNCTION {name}.grant_reading(oid) RETURNS void LANGUAGE plpgsql SECURITY DEFINER {settings} AS $body$
DECLARE
  namespace regnamespace := (SELECT relnamespace FROM pg_class c WHERE oid = $1 AND {kind} = 'TABLE');
BEGIN
  IF namespace IS NOT NULL AND NOT has_table_privilege(session_user, $1, 'SELECT') THEN
    -- Before PostgreSQL 18 GRANT takes no lock, and an ALTER TABLE that met it uncommitted would fail.
    PERFORM {name}.lock_briefly($1, 'SHARE UPDATE EXCLUSIVE');
    PERFORM {name}.run_own_ddl(format('GRANT SELECT ON %s TO %I', $1::regclass, session_user), true);
  END IF;
  IF NOT has_schema_privilege(session_user, namespace::oid, 'USAGE') THEN
    PERFORM {name}.run_own_ddl(format('GRANT USAGE ON SCHEMA %s TO %I', namespace, session_user), true);
  END IF;
END $body$;

-- Notes ---------------------------------------------------------------------------------------------------------------

-- What must outlast Tidemark's own disks; see SourceNotes. Each holds a number that only rises. Unlike a table, a
-- sequence is in no FOR ALL TABLES publication, and leaves no dead rows. Anyone's pg_dump has to read it. It has a
-- schema of its own for that, since whoever may use a schema can lock what is in it.
CREATE SCHEMA {name}_notes;
CREATE SEQUENCE {name}_notes.read_limit MINVALUE 0;
CREATE SEQUENCE {name}_notes.commit_limit MINVALUE 0;
CREATE SEQUENCE {name}_notes.released MINVALUE 0;
CREATE SEQUENCE {name}_notes.paused_at MINVALUE 0;
CREATE SEQUENCE {name}_notes.resumed_from MINVALUE 0;
CREATE SEQUENCE {name}_notes.waited_until MINVALUE 0;
CREATE SEQUENCE {name}_notes.attempt MINVALUE 0;
-- The event trigger sets this one; see report-unpublished-drops.sql.
CREATE SEQUENCE {name}_notes.unpublished_drop MINVALUE 0;
-- These two hold an OID, and also fall; see owed-resyncs.sql.
CREATE SEQUENCE {name}_notes.resyncing MINVALUE 0;
CREATE SEQUENCE {name}_notes.lost_rows MINVALUE 0;
{make_notes_private}
GRANT USAGE ON SCHEMA {name}_notes TO PUBLIC;
GRANT SELECT ON ALL SEQUENCES IN SCHEMA {name}_notes TO PUBLIC;

-- A sequence cannot be locked, and anyone could take an advisory lock.
CREATE VIEW {name}.note_lock AS SELECT;

-- Returns the note $1 as it was. Raises it to $2 unless that is 0, or the note was below $3.
CREATE FUNCTION {name}.raise_note(text, int8, int8) RETURNS int8
  LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp SET lock_timeout = '250ms' AS $body$
DECLARE
  note regclass := format('{name}_notes.%I', $1);
  was int8;
BEGIN
  BEGIN
    PERFORM pg_sequence_last_value(note); -- Waits for whoever has locked this note, before it locks them all.
  EXCEPTION WHEN lock_not_available THEN
    -- Any role can queue ahead of us behind a reader: CREATE RULE asks for its lock before it checks the owner, and fails.
    BEGIN
      PERFORM pg_cancel_backend(pid)
      FROM (
        SELECT pid FROM pg_locks JOIN pg_stat_activity USING (pid)
        WHERE relation = note AND datname = current_database() AND NOT granted AND mode NOT IN ('AccessShareLock', 'RowExclusiveLock')
          AND (application_name ^@ 'tidemark ' AND has_function_privilege(usesysid, '{name}.raise_note(text, int8, int8)', 'EXECUTE')) IS NOT TRUE
        OFFSET 0) waiting;
    EXCEPTION WHEN insufficient_privilege THEN
      NULL;
    END;
    RAISE;
  END;
  -- Once the notes' schema has been dropped, others can make one of its name.
  IF (SELECT pg_has_role(relowner, current_user, 'MEMBER') FROM pg_class WHERE oid = note) IS NOT TRUE THEN
    RAISE 'the sequence % is not Tidemark''s', note USING ERRCODE = '42501';
  END IF;
  BEGIN
    IF $2 > 0 AND to_regclass('{name}.note_lock') IS NOT NULL THEN
      LOCK {name}.note_lock IN SHARE UPDATE EXCLUSIVE MODE;
    END IF;
    was := pg_sequence_last_value(note);
    IF was IS NULL THEN  -- Never raised, and so 0; or someone has reset it.
      EXECUTE format('SELECT last_value FROM %s', note) INTO was;
    END IF;
    IF $2 > 0 AND was >= $3 THEN
      PERFORM setval(note, greatest(was, $2));
    END IF;
    RAISE SQLSTATE 'TM000'; -- Releases the lock before the commit's flush. A rollback does not undo setval.
  EXCEPTION WHEN SQLSTATE 'TM000' THEN
    RETURN was;
  END;
END $body$;

-- Keeps a duplicate of the Admissions. A comment is in the WAL, is in no publication, and only its owner can write it.
CREATE FUNCTION {name}.note_admissions(text) RETURNS void LANGUAGE plpgsql SECURITY DEFINER {settings} AS $body$
BEGIN
  PERFORM {name}.hold_secret();
  PERFORM {name}.run_own_ddl(format('COMMENT ON CONSTRAINT anchor ON DOMAIN {name}.anchor IS %L', $1), false);
END $body$;

-- The event triggers --------------------------------------------------------------------------------------------------

CREATE FUNCTION {name}.not_yet_reported(oid[]) RETURNS oid[]
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {not_yet_reported};

CREATE FUNCTION {name}.report_objects(text, text) RETURNS void
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {report_objects};

CREATE FUNCTION {name}.report_unpublished_drops() RETURNS void
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '200ms' AS {report_unpublished_drops};
CREATE FUNCTION {name}.report_definitions(text, text) RETURNS void
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET lock_timeout = '200ms' AS {report_definitions};
-- Each of these has a larger plan than the one before. The first returns NULL for what it cannot print.
CREATE FUNCTION {name}.print_plain_tables(oid[]) RETURNS text LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp {few_rows} AS {print_plain_tables};
CREATE FUNCTION {name}.print_definitions(oid[]) RETURNS text LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp {few_rows} AS {print_definitions};
CREATE FUNCTION {name}.print_definitions_with_rest(oid[]) RETURNS text LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp {few_rows} AS {print_definitions_with_rest};

CREATE FUNCTION {name}.describe_common(oid[], oid[], {described})
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {describe_common};
CREATE FUNCTION {name}.describe_thoroughly(oid[], oid[], {described})
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {describe_thoroughly};
CREATE FUNCTION {name}.outline(oid[]) RETURNS SETOF json
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {outline};
CREATE FUNCTION {name}.describe_types(oid[]) RETURNS json
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS {describe_types};

-- Values must be formatted as in Tidemark's own sessions. Anyone can turn on debug_print_plan, and plans can have the
-- secret in them, so no message may reach the client. With exit_on_error, an error ends the session though we catch it.
CREATE FUNCTION {name}.after_ddl() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
  {settings} {text_format} SET client_min_messages = error SET exit_on_error = off AS {after_ddl};
CREATE FUNCTION {name}.lock_for_command(oid, text, boolean, text, name) RETURNS oid LANGUAGE plpgsql
  {settings} AS {lock_for_command};
CREATE FUNCTION {name}.examine_command(name[], text, text, text) RETURNS void LANGUAGE plpgsql
  {settings} AS {before_ddl};
CREATE FUNCTION {name}.before_detach(name[], text, text, text) RETURNS void LANGUAGE plpgsql
  {settings} AS {before_detach};
-- The schemas of the search path $1. If pg_temp came first, current_schemas would create that schema, and DROP INDEX
-- CONCURRENTLY refuses to run in a transaction that has written. So ours is put before it.
CREATE FUNCTION {name}.schemas_on(text) RETURNS name[] LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $body$
BEGIN
  PERFORM set_config('search_path', concat_ws(',', '{name}', substring($1 FROM '[^[:space:]].*')), true);
  RETURN pg_catalog.array_remove(pg_catalog.current_schemas(true), '{name}');
END $body$;
-- A SECURITY DEFINER function cannot tell who was the current user. This one's trigger fires just before the next one's,
-- and so overwrites whatever a user has put into the setting. It has the user's rights, and any function may be denied to those.
CREATE FUNCTION {name}.note_caller() RETURNS event_trigger LANGUAGE plpgsql
  SET search_path = pg_catalog, pg_temp SET client_min_messages = error SET exit_on_error = off AS $body$
BEGIN
  EXECUTE format('SET LOCAL {name}.caller = %L', current_user);
EXCEPTION WHEN insufficient_privilege THEN
  SET LOCAL {name}.caller = '';
END $body$;
-- A report without plans spends most of its time on planning, while the user's table is locked. This does that
-- beforehand. A session loses the plans whenever a catalog is vacuumed or analyzed, so it is done again for the first
-- command of each second. $1 is the command's tag, and $2 the call stack. Whoever forges the setting only has it done later.
CREATE FUNCTION {name}.plan_reports(text, text) RETURNS void LANGUAGE plpgsql
  {settings} SET lock_timeout = '1ms' AS $body$
BEGIN
  IF $1 = 'CREATE TABLE' AND lower(concat($2, current_query()) COLLATE "C") NOT LIKE '%partition%of%' THEN
    RETURN; -- It locks no table that is in use.
  ELSIF pg_my_temp_schema() = 0 AND concat(current_setting('{name}.own_ddl', true)) = '' THEN
    PERFORM {name}.print_plain_tables('{}'), {name}.print_definitions('{}'), {name}.describe_common('{}', '{}'),
      {name}.describe_thoroughly('{}', '{}'), {name}.describe_types('{}');
    IF current_setting('transaction_isolation') = 'read committed' THEN
      PERFORM {name}.prepare(0, false, false); -- Under an old snapshot, a table that it does not find may exist.
    END IF;
  END IF;
  RAISE SQLSTATE 'TM000'; -- Releases the locks on the catalogs.
EXCEPTION WHEN OTHERS THEN
  PERFORM set_config('{name}.planned', {this_second}, false);
END $body$;
-- It runs under the user's search path, so every name in it is qualified. Most commands need no closer look.
CREATE FUNCTION {name}.before_ddl() RETURNS event_trigger
  LANGUAGE plpgsql SECURITY DEFINER SET client_min_messages = error SET exit_on_error = off AS $body$
DECLARE
  context pg_catalog.text;
  schemas pg_catalog.name[];
BEGIN
  GET DIAGNOSTICS context = PG_CONTEXT;
  IF (pg_catalog.current_setting('{name}.planned', true) OPERATOR(pg_catalog.=) {this_second}) IS NOT TRUE THEN
    PERFORM {name}.plan_reports(tg_tag, context);
  END IF;
  IF tg_tag OPERATOR(pg_catalog.=) ANY (ARRAY['CREATE TABLE', 'DROP TABLE']) THEN
    RETURN;
  ELSIF pg_catalog.lower(pg_catalog.concat(context, pg_catalog.current_query()) COLLATE pg_catalog."C")
      OPERATOR(pg_catalog.~~) ANY (ARRAY['%unlogged%', '%expression%', '%concurrently%', '%sql function "%']) THEN
    schemas := {name}.schemas_on(pg_catalog.current_setting('search_path'));
    PERFORM {name}.before_detach(schemas, tg_tag, context, pg_catalog.current_setting('lock_timeout'));
    PERFORM {name}.examine_command(schemas, tg_tag, context, pg_catalog.current_setting('lock_timeout'));
  END IF;
END $body$;
-- Once a table has been rewritten, nothing shows which file it had. Capture compares that with the one that it knows.
CREATE FUNCTION {name}.before_rewrite() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER
  {settings} SET client_min_messages = error SET exit_on_error = off AS {before_rewrite};

{revoke_default_privileges}

-- Tables are added by name, and not FOR ALL TABLES: a table without a replica identity could otherwise not be updated.
DO $publications$
DECLARE
  publication name;
BEGIN
  FOREACH publication IN ARRAY {publication_names} LOOP
    EXECUTE pg_catalog.concat(
      'CREATE PUBLICATION ', publication,
      CASE
        WHEN pg_catalog.current_setting('server_version_num')::int >= 180000
          THEN ' WITH (publish_generated_columns = stored)' END);
  END LOOP;
END $publications$;

CREATE EVENT TRIGGER {name}_caller ON ddl_command_start WHEN TAG IN ('ALTER TABLE') EXECUTE FUNCTION {name}.note_caller();
CREATE EVENT TRIGGER {name}_start ON ddl_command_start WHEN TAG IN ('ALTER TABLE', 'DROP INDEX', 'CREATE TABLE', 'DROP TABLE')
  EXECUTE FUNCTION {name}.before_ddl();
CREATE EVENT TRIGGER {name}_rewrite ON table_rewrite EXECUTE FUNCTION {name}.before_rewrite();
CREATE EVENT TRIGGER {name}_drop ON sql_drop EXECUTE FUNCTION {name}.after_ddl();
CREATE EVENT TRIGGER {name}_end ON ddl_command_end EXECUTE FUNCTION {name}.after_ddl();
ALTER EVENT TRIGGER {name}_caller ENABLE ALWAYS;
ALTER EVENT TRIGGER {name}_start ENABLE ALWAYS;
ALTER EVENT TRIGGER {name}_rewrite ENABLE ALWAYS;
ALTER EVENT TRIGGER {name}_drop ENABLE ALWAYS;
ALTER EVENT TRIGGER {name}_end ENABLE ALWAYS;
