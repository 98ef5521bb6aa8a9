-- The name of each setting that changes answers, and the value with which a session of this database starts if neither
-- its role nor its client has another. The server's value is our session's reset_val, unless that is hidden: by a setting
-- of our own role, or by the driver, which sends a date style, and a time zone unless ZonelessLogin keeps it from that. Only
-- the server's files show it then. An extension's setting is not in pg_settings until its library is loaded. On a replica,
-- only its database's value counts, since the session that resets one still has it.
WITH stored AS (
  SELECT lower(split_part(setting, '=', 1)) AS name, substr(setting, strpos(setting, '=') + 1) AS value, setdatabase, setrole
  FROM pg_db_role_setting, unnest(setconfig) setting
  WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
    AND (setrole = 0 OR pg_get_userbyid(setrole) = session_user)
), in_files AS MATERIALIZED (SELECT lower(name) AS name, setting FROM {files} files WHERE applied)
SELECT wanted, value
FROM unnest({names}) wanted
LEFT JOIN pg_settings ON lower(name) = wanted,
  LATERAL (SELECT wanted = 'timezone' AND {zone_from_client} OR EXISTS (SELECT FROM stored WHERE name = wanted AND setrole <> 0)) own(hidden),
  coalesce(
    (SELECT value FROM stored WHERE name = wanted AND setrole = 0 ORDER BY setdatabase DESC LIMIT 1),
    CASE
      WHEN wanted ~ '\.' THEN
        CASE WHEN {is_source} AND NOT hidden AND source IS DISTINCT FROM 'default' THEN nullif(current_setting(wanted, true), '') END
      WHEN {reads_files} AND (hidden OR wanted = 'datestyle')
        THEN coalesce((SELECT setting FROM in_files WHERE name = wanted LIMIT 1), boot_val)
      WHEN NOT hidden THEN reset_val END) value
WHERE value IS NOT NULL OR wanted ~ '\.'
