-- Gives a copy the channels of a new plan. It has every commit up to {lsn}, and nothing of a later one.
-- Each new channel counts as having applied the copy's last commit, from the capture attempt that brought it, so the
-- copy's receipt and admissions say what they said before.
WITH old AS (DELETE FROM tidemark_data.channel WHERE channel >= 0 RETURNING *)
INSERT INTO tidemark_data.channel (
  channel, epoch, commits, applied_lsn, applied_micros, ordinal, digest, resolved_lsn, resolved_micros,
  frames, bytes, watermark_lsn, watermark_micros, item, passed, passed_digest, attempt,
  unnoted_after, unnoted_up_to, unnoted_sum)
SELECT id, 0, (SELECT max(commits) + 1 FROM old), last.applied_lsn, last.applied_micros, 0, 0, {lsn}, {micros},
  0, 0, {lsn}, {micros}, 0, 0, 0, last.attempt,
  furthest.unnoted_after, furthest.unnoted_up_to, furthest.unnoted_sum
FROM unnest(ARRAY{channels}) id,
  (SELECT * FROM old ORDER BY applied_lsn DESC, attempt DESC LIMIT 1) last,
  (SELECT * FROM old ORDER BY unnoted_up_to DESC NULLS LAST LIMIT 1) furthest;
-- Open transactions come again, on their new channels. The streams of missed changes belong to no capture.
DELETE FROM tidemark_data.stage WHERE stream > {missed_streams};
UPDATE tidemark_data.tag_range SET state = 'REVOKED', tables = DEFAULT WHERE state IN ('OPEN', 'STOPPED', 'DEAD');
DELETE FROM tidemark_data.arrival WHERE channel >= 0;
DELETE FROM tidemark_data.awaited_row
