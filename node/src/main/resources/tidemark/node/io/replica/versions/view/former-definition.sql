-- The statement that redefines a former view (see FormerViews). The parameters: the view; its table's name, for
-- messages; its id; its successor, or null; and for each of its columns, the name that it has in the successor, or ''.
CREATE FUNCTION tidemark_data.former_definition(former regclass, table_name text, relation int4, successor regclass, names text[])
  RETURNS text LANGUAGE sql STABLE AS $$
SELECT format(
  'CREATE OR REPLACE VIEW %s AS SELECT %s %s', former,
  (SELECT string_agg(
     CASE
         WHEN (new.atttypid, new.atttypmod, new.attcollation) = (old.atttypid, old.atttypmod, old.attcollation)
           THEN quote_ident(new.attname)
         ELSE format(
           'tidemark_retired_views.missing_column(%5$s, %2$L, %3$L)::%1$s%4$s',
           format_type(old.atttypid, old.atttypmod), table_name, old.attname,
           tidemark_data.collate_clause(old.attcollation), tidemark_data.null_of(old.atttypid)) END
       || ' AS ' || quote_ident(old.attname),
     ', '
     ORDER BY old.attnum)
   FROM pg_attribute old
   LEFT JOIN pg_attribute new ON new.attrelid = successor AND new.attname = names[old.attnum]::name
   WHERE old.attrelid = former AND old.attnum > 0),
  CASE
    WHEN successor IS NULL THEN format(
      'FROM tidemark_retired_views.missing_table(%1$L, %2$L) WHERE tidemark_retired_views.missing_table(%1$L, %2$L)',
      table_name, relation)
    ELSE format(
      'FROM %1$s WHERE (SELECT tidemark_retired_views.still_permitted(%2$L, %1$L, %3$L))', successor,
      (SELECT relname FROM pg_class WHERE oid = former),
      ARRAY(
        SELECT attnum FROM unnest(names) WITH ORDINALITY kept(name, place)
        LEFT JOIN pg_attribute ON attrelid = successor AND attname = name::name ORDER BY place)) END)
$$;
