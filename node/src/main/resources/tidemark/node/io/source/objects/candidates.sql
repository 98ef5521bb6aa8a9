-- Every table that a pattern could mean, whether it is selected, and the parent that would lack its rows if it is not.
SELECT nspname, relname, selected, CASE WHEN NOT selected THEN coalesce({shortened_parent}, '') ELSE '' END
FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace, coalesce({is_selected}, false) selected
WHERE relkind IN ('r', 'p', 'f') AND relpersistence <> 't' AND NOT nspname ^@ 'pg_' AND nspname <> 'information_schema'
ORDER BY nspname, relname
