-- Values travel as text, and that of money follows lc_monetary: the reader's on the head, and the default on a shard.
-- So the shard is sent an amount both as text and in binary, and refuses unless it reads them alike.
AND CASE WHEN cash_send((SELECT 12.34::money)) = (SELECT cash_send(12.34::money)) THEN true ELSE _tm_refuse::int4 = 1 END
