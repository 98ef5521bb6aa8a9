-- Makes a head refuse readers until it is opened by a gate that has new queues, as after "resync --all".
DO $$ BEGIN
  UPDATE tidemark.consistent SET gate_token = 9223372036854775807 FROM tidemark_data.head WHERE queues = {queues};
  IF FOUND THEN
    DELETE FROM tidemark.serving;
    -- This changes nothing, but invalidates prepared statements. They are planned again, and so are refused before they
    -- connect to a shard.
    ALTER FUNCTION tidemark.guard_planning() IMMUTABLE;
  END IF;
END $$
