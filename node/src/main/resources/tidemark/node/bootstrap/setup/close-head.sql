-- Has a head refuse its readers until a gate of other queues than these opens it again.
DO $$ BEGIN
  UPDATE tidemark.consistent SET gate_token = 9223372036854775807 FROM tidemark_data.head WHERE queues = {queues};
  IF FOUND THEN
    DELETE FROM tidemark.serving;
    -- Changes nothing, but has prepared statements planned again, and so refused before they connect to a shard.
    ALTER FUNCTION tidemark.guard_planning() IMMUTABLE;
  END IF;
END $$
