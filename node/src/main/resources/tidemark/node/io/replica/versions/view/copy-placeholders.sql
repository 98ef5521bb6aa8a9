-- For refuse-grant.sql. One without an LSN is about to become a table's view, and keeps its privileges.
CREATE FUNCTION tidemark_data.placeholders() RETURNS SETOF oid LANGUAGE plpgsql STABLE AS $$
BEGIN
  RETURN QUERY SELECT view FROM tidemark_data.freed_names WHERE since IS NOT NULL
    UNION ALL SELECT cover FROM tidemark_data.covers;
END $$;
