-- For each table that would still take a write, the statements that stop that.
SELECT format(
  'CREATE TRIGGER _tm_sealed BEFORE INSERT OR UPDATE OR DELETE OR TRUNCATE ON %1$s '
  'EXECUTE FUNCTION tidemark_switchover.refuse_write(); ALTER TABLE ONLY %1$s ENABLE ALWAYS TRIGGER _tm_sealed',
  oid::regclass)
FROM pg_class c
WHERE relkind IN ('r', 'p') AND NOT relnamespace = ANY ({ours})
  AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid = c.oid AND tgname = '_tm_sealed')
