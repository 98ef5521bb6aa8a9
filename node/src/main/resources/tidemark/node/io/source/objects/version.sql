-- For a row c of pg_class: a text that changes with every catalog row that describe.sql reads for it.
concat(c.xmin, ' ', c.cmin, ' ',
  ARRAY(SELECT concat(xmin, ' ', cmin) FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 ORDER BY attnum),
  ARRAY(SELECT concat(xmin, ' ', cmin) FROM pg_index WHERE indrelid = c.oid ORDER BY indexrelid),
  ARRAY(SELECT concat(xmin, ' ', cmin) FROM pg_inherits WHERE inhrelid = c.oid ORDER BY inhseqno),
  ARRAY(SELECT oid FROM pg_attrdef WHERE adrelid = c.oid ORDER BY adnum),
  ARRAY(SELECT oid FROM pg_publication_rel WHERE prrelid = c.oid ORDER BY prpubid))
