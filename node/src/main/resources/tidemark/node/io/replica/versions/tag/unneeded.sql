-- A condition on a row r of tag_range: no reader or promotion can ask for an LSN at which its tags are hidden.
r.state IN ('COMMITTED', 'REVOKED')
AND (r.channel < 0 OR r.needed_until <= (SELECT collected FROM tidemark_data.shard))
AND NOT EXISTS (
  SELECT FROM (
      SELECT relation, lsn FROM tidemark_data.last_whole
      UNION ALL SELECT relation, lsn FROM tidemark_data.spared
      UNION ALL SELECT relation, _tm_from - 1 FROM tidemark_data.quarantine) kept
  WHERE relation = ANY (r.tables || r.retired) AND lsn < r.needed_until)
-- Until retired storage has been swept, it may yet become a table's last whole rows.
AND (r.retired = '{}' OR NOT EXISTS (SELECT FROM tidemark_data.catalog WHERE revert <> '' AND lsn <= r.needed_until))
