-- Each table and parent of the source, and what docs/reference/data.md promises of it. It locks none of them.
-- The setting fuzz.exclude has the patterns of "exclude", separated by blanks.
WITH RECURSIVE relation AS (
  SELECT c.oid, format('%I.%I', n.nspname, c.relname) AS name,
    n.nspname || '.'
      || c.relname LIKE ANY (
        string_to_array(translate(current_setting('fuzz.exclude'), '*?', '%_'), ' ')) AS matches_exclude,
    c.relpersistence = 'u' AS unlogged,
    NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped) AS no_columns,
    c.relkind = 'r'
      AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v' AND NOT attisdropped)
      AND NOT EXISTS (
        SELECT FROM pg_index
        WHERE indrelid = c.oid AND indimmediate AND indisvalid
          AND CASE c.relreplident WHEN 'd' THEN indisprimary WHEN 'i' THEN indisreplident END) AS virtual_without_key
  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
  WHERE c.relkind IN ('r', 'p') AND n.nspname !~ '^(pg_|tidemark|information_schema)'
), ancestry AS (
  SELECT inhrelid AS heir, inhparent AS ancestor FROM pg_inherits
  UNION
  SELECT heir, inhparent FROM ancestry JOIN pg_inherits ON inhrelid = ancestor
), excluded AS (
  SELECT oid FROM relation WHERE matches_exclude
  UNION
  SELECT heir FROM ancestry JOIN relation ON oid = ancestor AND matches_exclude
), unfit AS (
  SELECT oid FROM relation WHERE unlogged OR virtual_without_key
  UNION
  -- Possible only on PostgreSQL 15: a generated column that is a plain one in an ancestor.
  SELECT heir
  FROM ancestry
  JOIN pg_attribute own ON own.attrelid = heir AND own.attgenerated <> ''
  JOIN pg_attribute above ON above.attrelid = ancestor AND above.attname = own.attname AND above.attgenerated = ''
  UNION
  SELECT inhparent FROM pg_inherits JOIN unfit ON unfit.oid = inhrelid AND inhrelid NOT IN (TABLE excluded)
)
SELECT name, oid,
  CASE
    WHEN unlogged OR no_columns THEN 'MAY_BE_MISSING'
    WHEN oid IN (TABLE unfit) THEN 'MAY_STAY_CLOSED'
    ELSE 'MUST_OPEN' END,
  ARRAY(SELECT heir FROM ancestry WHERE ancestor = relation.oid AND heir IN (TABLE excluded)) AS excluded_heirs
FROM relation WHERE oid NOT IN (TABLE excluded)
