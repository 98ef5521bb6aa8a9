-- Publishes the tables of suspend-publishing.sql again. One whose rows have not changed meanwhile needs no resync.
DECLARE
  id oid;
  entry int8;
  proof text;
  new_entry int8;
BEGIN
  FOR id, entry, proof IN
  SELECT matched[1], matched[2], matched[4]
  FROM regexp_matches(current_setting('{name}.suspended'), '([0-9]+) ([0-9]+) (\w+) (\w*),', 'g') matched
  WHERE matched[3] = {name}.seal(concat_ws(' ', 'suspended', matched[1], matched[2]))
  LOOP
    new_entry := 0;
    IF proof = ({write_proof}) THEN
      PERFORM {name}.prepare(id, true, false);
      new_entry := (SELECT {published_as} FROM pg_class c WHERE c.oid = id LIMIT 1);
    END IF;
    IF new_entry NOT IN (0, entry) THEN
      PERFORM {name}.announce(
        'Republished',
        json_build_object('table', id::int4, 'from', entry, 'to', new_entry, 'transaction', {transaction}));
    ELSIF (SELECT {published_as} FROM pg_class c WHERE c.oid = id LIMIT 1) = 0 THEN
      PERFORM {name}.announce(
        'Close', json_build_object('tables', ARRAY[id::int4], 'cause', 'UNPUBLISHED', 'detail', ''));
    END IF;
  END LOOP;
  PERFORM set_config('{name}.suspended', '', true);
END
