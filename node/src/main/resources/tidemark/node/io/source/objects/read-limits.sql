-- The JSON of the ReadLimits of a row c of pg_class. A grant on a column limits a role that has none on the table.
array_to_json(array_remove(
  ARRAY[
    CASE
      WHEN c.relrowsecurity THEN jsonb_build_object(
        'kind', 'ROW_SECURITY', 'exempt', ARRAY(SELECT pg_get_userbyid(c.relowner) WHERE NOT c.relforcerowsecurity)) END,
    CASE
      WHEN (SELECT true FROM pg_attribute WHERE attrelid = c.oid AND attacl IS NOT NULL LIMIT 1) THEN (
        SELECT jsonb_build_object(
          'kind', 'COLUMN_GRANTS', 'exempt', ARRAY(SELECT DISTINCT pg_get_userbyid(unnest(whole)) ORDER BY 1))
        FROM (
          SELECT ARRAY(
            SELECT grantee FROM aclexplode(coalesce(c.relacl, acldefault('r', c.relowner)))
            WHERE privilege_type = 'SELECT')) readers(whole)
        WHERE 0 <> ALL (whole) AND (
          SELECT true FROM pg_attribute, aclexplode(attacl)
          WHERE attrelid = c.oid AND NOT attisdropped AND privilege_type = 'SELECT' AND grantee <> ALL (whole)
          LIMIT 1)) END],
  NULL))
