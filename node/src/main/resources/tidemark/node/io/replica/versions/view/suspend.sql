-- For each of these views, the statement that makes it refuse every reader.
SELECT tidemark_data.suspension(view)
FROM unnest(?::text[]) name, tidemark_data.view_under(name) view
WHERE tidemark.is_replicated_view(view)
