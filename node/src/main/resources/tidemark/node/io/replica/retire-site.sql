BEGIN;
CREATE TABLE tidemark_data.retired_site ();
SELECT tidemark.make_private('tidemark_data.retired_site');
DELETE FROM tidemark.serving;
CREATE OR REPLACE FUNCTION tidemark.guard(floor int8 DEFAULT 0) RETURNS boolean LANGUAGE plpgsql STABLE PARALLEL SAFE AS $$
BEGIN
  RAISE 'this site has been retired' USING ERRCODE = '40001', HINT = 'Connect to another site.';
END $$;
COMMIT
