-- For the innermost catalog row: whether this transaction wrote it. An old snapshot can see two versions of a row, the
-- one of its own time and the one that the transaction wrote. Their xmax does not tell them apart, since a rolled-back
-- update leaves one too. It may also see only the former; see is-superseded.sql.
-- A frozen row keeps its xmin, which looks recent again after 2^32 ids. So its age can only rule a row out.
CASE
  WHEN age(xmin) > 0 THEN false
  WHEN xmin = pg_current_xact_id_if_assigned()::xid THEN true
  WHEN age(xmin) < (SELECT {name}.age_of_future_ids()) THEN false
  ELSE {name}.is_own_id(xmin) END
