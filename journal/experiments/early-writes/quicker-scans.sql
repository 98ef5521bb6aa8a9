-- Three forms of the view "big" of trials.py, and their times in microseconds. Run it on the replica before a batch, and while one is open.
-- The two new ones settle a hidden tag without PL/pgSQL, and only in plans that are made while the table has a range.
SET default_transaction_read_only = off; SET event_triggers = off; SET jit = off; SET max_parallel_workers_per_gather = 0;
CREATE OR REPLACE FUNCTION first_span_end() RETURNS int8 LANGUAGE plpgsql STABLE AS $$ BEGIN
  RETURN (SELECT upper(span) - 1 FROM unnest((SELECT range_agg(int8range(first_tag, last_tag + 1)) FROM tidemark.tags
    WHERE commit_lsn = 9223372036854775807 OR commit_lsn > (SELECT tidemark.lsn()))) span LIMIT 1);
END $$;
CREATE OR REPLACE FUNCTION hidden_bounds() RETURNS int8[] LANGUAGE plpgsql STABLE AS $$ BEGIN
  RETURN ARRAY(SELECT unnest(ARRAY[lower(span), upper(span)]) FROM unnest(tidemark_data.hidden_tags(NULL)) span);
END $$;
SELECT format('CREATE OR REPLACE VIEW %s AS %s', name, replace(pg_get_viewdef('big'), 'tidemark_data.tags_show(',
  format('CASE WHEN tidemark_data.has_tags_planning(%s) THEN %s END, tidemark_data.tags_show(', id, test)))
FROM (SELECT split_part(relname, '_', -1) FROM pg_class WHERE relname ~ '^versions_big_\d+$') t(id),
  (SELECT quote_literal('[0:63]={' || repeat('f,t,', 31) || 'f,t}') || '::bool[]') o(odd),
  LATERAL (VALUES
    ('by_span', 'CASE WHEN tidemark_data.at_most(_tm_from, (SELECT -1 - tidemark_data.last_shown_tag())) THEN'
      ' CASE WHEN tidemark_data.at_most((SELECT -first_span_end()), _tm_from) THEN false END'
      ' WHEN tidemark_data.at_most((SELECT 1 + tidemark_data.last_shown_tag()), _tm_to)'
      ' AND tidemark_data.at_most(_tm_to, (SELECT first_span_end())) THEN true END'),
    ('by_bucket', format('NOT (%1$s)[tidemark_data.bucket_of(_tm_from, (SELECT hidden_bounds()))] AND (tidemark_data.at_most(9223372036854775807, _tm_to)'
      ' OR tidemark_data.at_most(_tm_to, 4611686018427387903) OR (%1$s)[tidemark_data.bucket_of(_tm_to, (SELECT hidden_bounds()))])', odd))) v(name, test)
\gexec
CREATE OR REPLACE FUNCTION least_time(query text, times int, samples int) RETURNS int LANGUAGE plpgsql AS $$
DECLARE best interval := '1 h'; began timestamptz;
BEGIN
  FOR sample IN 1 .. samples LOOP
    began := clock_timestamp();
    FOR i IN 1 .. times LOOP EXECUTE query; END LOOP;
    best := least(best, clock_timestamp() - began);
  END LOOP;
  RETURN extract(epoch FROM best) * 1e6 / times;
END $$;
SELECT format('PREPARE %1$s AS SELECT * FROM %1$s WHERE id = 77', name) FROM unnest('{big,by_span,by_bucket}'::text[]) name \gexec
SELECT name, least_time('EXECUTE ' || name, 20, 100) AS kept, least_time(format('SELECT * FROM %s WHERE id = 77', name), 10, 100) AS planned,
  least_time('SELECT sum(amount) FROM ' || name, 1, 3) AS scan
FROM unnest('{big,by_span,by_bucket,big}'::text[]) name;
DROP VIEW by_span, by_bucket;
