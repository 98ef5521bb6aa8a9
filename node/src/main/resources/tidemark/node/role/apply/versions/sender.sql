-- An AwaitedRow.Sender, for a handover and the channel that saves it.
SELECT EXISTS (SELECT FROM tidemark_data.handover WHERE handover = ?), applied_lsn,
  (SELECT collected FROM tidemark_data.shard),
  ARRAY(
    SELECT ARRAY[handover, commit_lsn] FROM tidemark_data.awaited_row JOIN tidemark_data.channel waiter USING (channel, commits)
    WHERE waiter.channel = sender.channel OR EXISTS (
      SELECT FROM tidemark_data.arrival own
      WHERE own.channel = sender.channel
        AND NOT EXISTS (SELECT FROM tidemark_data.arrival WHERE channel = -1 AND own.barrier = ANY (made))))
FROM tidemark_data.channel sender WHERE channel = ?
