-- Every view of a head calls this function, which is taken from the catalog whatever the reader's snapshot.
CREATE OR REPLACE FUNCTION tidemark.guard(floor int8 DEFAULT 0) RETURNS boolean LANGUAGE plpgsql STABLE AS {body}
