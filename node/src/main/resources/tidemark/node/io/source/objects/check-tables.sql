SELECT format('the table %s does not exist', name), '',
  'Write it as schema.table, or remove it from "include" or "exclude".'
FROM unnest({named}) name
WHERE NOT EXISTS (
  SELECT FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname || '.' || relname = name)
