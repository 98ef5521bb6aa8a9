-- Each transaction's Commit message after its tag, and the sum of its changes as in TransactionDigests.
-- The parameters: the largest change that counts; the slot; the LSN to stop at; the publications.
SELECT max(encode(substring(data FROM 2), 'hex')) FILTER (WHERE tag = 'C'),
       coalesce(sum(('x' || encode(substring(sha256(pg_lsn_send(lsn) || data) FOR 4), 'hex'))::bit(32)::int4)
                  FILTER (WHERE tag IN ('I', 'U', 'D', 'T') AND length(data) - 1 <= ?), 0)
FROM pg_logical_slot_get_binary_changes(
    ?::name, ?::pg_lsn, NULL, 'proto_version', '2', 'messages', 'true', 'publication_names', ?::text),
  chr(get_byte(data, 0)) tag
GROUP BY xid::text::int8 HAVING bool_or(tag = 'C') ORDER BY max(lsn)
