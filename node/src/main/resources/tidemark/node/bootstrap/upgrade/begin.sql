-- From here on the older release refuses the database. This one does too, until the table is gone.
-- "prepared" and "finished" are the formats whose first and last steps have run. The relations up to "renewed" have this
-- release's functions and views.
CREATE TABLE IF NOT EXISTS tidemark_data.upgrade AS
  SELECT format AS prepared, format AS finished, NULL::int4 AS renewed FROM tidemark_data.{record};
SELECT tidemark.make_private('tidemark_data.upgrade');
UPDATE tidemark_data.upgrade SET renewed = NULL WHERE (SELECT format < {written} FROM tidemark_data.{record});
UPDATE tidemark_data.{record} SET format = {written} WHERE format < {written}
