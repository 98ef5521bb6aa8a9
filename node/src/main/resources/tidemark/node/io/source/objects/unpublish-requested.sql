-- Unpublishes the tables of requested.sql.
SELECT {name}.hold_secret(), {name}.unpublish(oid) FROM pg_class WHERE oid IN ({requested}) AND relreplident = 'i'
