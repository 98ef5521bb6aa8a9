-- What a parent's view has in the place of a virtual column whose expression is another in a member.
CREATE FUNCTION tidemark_data.refuse_virtual_column(name text, parent text, member text) RETURNS text
  LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RAISE 'the replica cannot read the virtual column % through %', name, parent USING ERRCODE = '0A000',
    DETAIL = pg_catalog.format('The column has another expression in %s.', member),
    HINT = 'Give both tables the same expression, or write it out in the query.';
END $$;
GRANT EXECUTE ON FUNCTION tidemark_data.refuse_virtual_column TO PUBLIC;
