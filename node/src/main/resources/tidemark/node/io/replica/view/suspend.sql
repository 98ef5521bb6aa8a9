-- For each of these views, the statement that makes it refuse every reader.
SELECT tidemark_data.suspension(c.oid)
FROM unnest(?::text[]) name JOIN pg_class c ON c.oid = to_regclass(name)
WHERE tidemark.is_replicated_view(c.oid)
