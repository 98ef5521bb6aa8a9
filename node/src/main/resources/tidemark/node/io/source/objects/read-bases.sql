-- The JSON of a SourceCatalog.Bases for some generated columns. Printing an expression would lock its table, so the
-- parameters give it beside the table and the column. Partitions mostly share one.
SELECT json_build_object('all', coalesce(json_agg(json_build_object('places', places, 'basis', ({basis}))), '[]'))
FROM (
  SELECT adbin::text AS tree, expression, array_agg(place - 1) AS places
  FROM unnest(?::int4[]::oid[], ?::int4[], ?::text[]) WITH ORDINALITY given(relation, number, expression, place)
  JOIN pg_attrdef ON adrelid = relation AND adnum = number
  GROUP BY 1, 2) parsed
