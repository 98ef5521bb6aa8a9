-- They get their guard when the server next follows the definitions; see guards.sql.
UPDATE tidemark_data.followed SET rebinds = true, due_at = 0
WHERE CASE WHEN kind = 'VIEW' AND relation IS NOT NULL AND adopted IS NULL THEN tidemark_data.reads_no_relation(relation) END
