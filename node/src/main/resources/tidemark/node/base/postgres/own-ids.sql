-- Whether $1, the xmin of a visible row, is the id of this transaction or of one of its savepoints. Only those write rows
-- that are visible while their writer is in progress. But a frozen row keeps an xmin that may since have been given to
-- another transaction, or be yet to come. One that has come round to an id of our own cannot be told from our rows.
CREATE FUNCTION {name}.is_own_id(xid) RETURNS boolean
  LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET exit_on_error = off AS $body$
DECLARE
  top int8 := pg_current_xact_id_if_assigned()::text::int8;
  id xid8 := (top + (($1::text::int8 - top) & 4294967295))::text;
BEGIN
  RETURN pg_xact_status(id) IS NOT DISTINCT FROM 'in progress' AND id NOT IN (SELECT pg_snapshot_xip(pg_current_snapshot()));
EXCEPTION WHEN invalid_parameter_value THEN
  RETURN false; -- The id is in the future.
END $body$;
