-- For the innermost catalog row: whether this transaction wrote it. An old snapshot can see two versions of a row, the
-- one of its own time and the one that the transaction wrote. Their xmax does not tell them apart, since a rolled-back
-- update leaves one too. It may also see only the former; see is-superseded.sql.
(age(xmin) BETWEEN -100000000 AND 0)
