-- A pin is a shared advisory lock, since a read-only session can take one, and it ends with the session.
CREATE FUNCTION tidemark.key_of_pin(lsn numeric) RETURNS int8 LANGUAGE sql IMMUTABLE PARALLEL SAFE
  RETURN lsn - 9000000000000000000;

CREATE VIEW tidemark.pins AS
SELECT pid, '0/0'::pg_lsn + pinned AS lsn
FROM (
  SELECT pid, (classid::int8 << 32 | objid::int8)::numeric - tidemark.key_of_pin(0) FROM pg_locks
  WHERE (locktype, objsubid, mode) = ('advisory', 1, 'ShareLock')
    AND database = (SELECT oid FROM pg_database WHERE datname = current_database())) held(pid, pinned)
WHERE pinned BETWEEN 1 AND (SELECT max(lsn) FROM tidemark.consistent) OFFSET 0;

-- The name may have the offset that tidemark.consistent_lsn() adds; see LsnEra.
CREATE FUNCTION tidemark_data.lsn_of_pin(name text) RETURNS int8 LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  lsn int8 := CASE WHEN name COLLATE "C" ~ '^[0-9A-F]{1,7}/[0-9A-F]{1,8}$' THEN name::pg_lsn - '0/0' END;
BEGIN
  IF lsn >> 56 > 0 THEN
    RETURN coalesce((SELECT lsn - bytes FROM tidemark.lsn_offset WHERE bytes >> 56 = lsn >> 56), lsn);
  END IF;
  RETURN lsn;
END $$;

CREATE FUNCTION tidemark.unpin() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET tidemark.as_of = '';
  SET tidemark.pinned = '';
  PERFORM pg_advisory_unlock_shared(tidemark.key_of_pin(lsn - '0/0')) FROM tidemark.pins WHERE pid = pg_backend_pid();
END $$;

-- The collector may pass an LSN between its being read and locked. So a first lock only tells it to stay back. That does
-- not help a transaction with one snapshot, which reads the same LSN again.
CREATE FUNCTION tidemark.pin() RETURNS pg_lsn LANGUAGE plpgsql SECURITY DEFINER AS $$
DECLARE
  earlier int8;
  pinned int8;
BEGIN
  PERFORM tidemark.unpin();
  PERFORM tidemark.consistent_lsn(), tidemark.announce_reader(), tidemark.require_no_earlier_cursor();
  earlier := tidemark.key_of_pin(tidemark.lsn());
  PERFORM pg_advisory_lock_shared(earlier);
  SELECT tidemark.lsn() INTO pinned;
  PERFORM pg_advisory_lock_shared(tidemark.key_of_pin(pinned));
  PERFORM pg_advisory_unlock_shared(earlier);
  IF NOT current_setting('transaction_isolation') ^@ 'read ' AND NOT tidemark_data.can_pin_snapshot(pinned) THEN
    PERFORM pg_advisory_unlock_shared(tidemark.key_of_pin(pinned));
    RAISE 'this transaction''s snapshot is too old to be pinned' USING ERRCODE = '40001',
      HINT = 'Try again, with tidemark.pin() as the first statement of a transaction.';
  END IF;
  PERFORM set_config('tidemark.as_of', ('0/0'::pg_lsn + pinned)::text, false), set_config('tidemark.pinned', pinned::text, false);
  PERFORM set_config('tidemark.pinned_by', pg_backend_pid()::text, false);
  PERFORM tidemark.note_confirmation(pinned);
  RETURN '0/0'::pg_lsn + pinned;
END $$;

-- A rollback takes back the settings of pin() and unpin(), but not their locks. A parallel worker knows its leader by
-- tidemark.pinned_by, since pg_stat_activity hides that from a role that is no superuser.
CREATE FUNCTION tidemark_data.require_own_pin() RETURNS void LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
DECLARE
  noted int8 := nullif(current_setting('tidemark.pinned'), '');
  chosen int8 := tidemark_data.lsn_of_pin(current_setting('tidemark.as_of', true));
  held int8 := (SELECT max(lsn) - '0/0' FROM tidemark.pins WHERE pid = pg_backend_pid());
BEGIN
  IF held IS NULL AND chosen = noted THEN
    held := (SELECT max(lsn) - '0/0' FROM tidemark.pins WHERE pid::text = current_setting('tidemark.pinned_by', true));
    IF held IS NULL THEN
      RAISE 'the pin of this session has ended' USING ERRCODE = '55000',
        DETAIL = 'A rollback has brought tidemark.as_of back after tidemark.unpin(), or the session has released its advisory locks.',
        HINT = 'Run SELECT tidemark.unpin() or SELECT tidemark.pin(), and commit.';
    END IF;
  END IF;
  IF held <> ALL (ARRAY[coalesce(noted, 0), coalesce(chosen, 0)]) THEN
    RAISE 'this session holds a pin at %, and has lost its setting', '0/0'::pg_lsn + held USING ERRCODE = '55000',
      DETAIL = 'A rollback or RESET ALL has undone what tidemark.pin() had set.',
      HINT = format('To go on at the pin, run SET tidemark.as_of = %L and SELECT tidemark.consistent_lsn(), and commit. '
        'To end it, run SELECT tidemark.unpin().', '0/0'::pg_lsn + held);
  END IF;
END $$;

GRANT EXECUTE ON FUNCTION tidemark.key_of_pin, tidemark.pin, tidemark.unpin TO PUBLIC;
