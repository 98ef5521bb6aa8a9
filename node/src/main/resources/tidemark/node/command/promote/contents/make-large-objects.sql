DO $$
DECLARE
  staged record;
  descriptor int;
  piece record;
BEGIN
  FOR staged IN SELECT * FROM tidemark.staged_objects WHERE place BETWEEN {first} AND {last} LOOP
    descriptor := lo_open(lo_create(staged.id), x'20000'::int);
    -- A page that is absent stays a hole.
    FOR piece IN SELECT start, data FROM tidemark.staged_pages WHERE id = staged.id ORDER BY start LOOP
      PERFORM lo_lseek64(descriptor, piece.start, 0), lowrite(descriptor, piece.data);
    END LOOP;
    PERFORM lo_close(descriptor);
    EXECUTE staged.statements;
  END LOOP;
END $$
