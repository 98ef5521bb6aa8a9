-- They become STABLE when the server next follows the definitions; see folds_rows_into_plans().
UPDATE tidemark_data.followed SET due_at = 0 WHERE kind = 'ROUTINE' AND wanted ->> 'sql' LIKE '%IMMUTABLE%'
