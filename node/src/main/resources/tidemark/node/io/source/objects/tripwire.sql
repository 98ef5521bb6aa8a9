-- Whether any relation has been invalidated since the last time; NULL if that cannot be told. No tablespace has the OID 1,
-- and a backend forgets that a file has no relation whenever any relation is invalidated. It has taken in all invalidations
-- so far when it locked the catalogs of the second column.
SELECT CASE WHEN current_setting('track_counts')::bool THEN {is_uncached} END, {small_catalogs}
