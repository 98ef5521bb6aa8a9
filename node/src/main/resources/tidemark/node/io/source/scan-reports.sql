-- The logical messages that claim to be Tidemark's, from their prefix on. Streaming keeps the source from spilling large
-- transactions to its disk. It can lose rows (see Walsender), but no message, since no catalog decides about those.
COPY (
  SELECT xid, encode(substring(data FROM start), 'hex')
  FROM pg_logical_slot_get_binary_changes(
      '{copy}', '{end}', NULL, 'proto_version', '2', 'streaming', 'on', 'messages', 'true',
      'publication_names', '{publication}'),
    position('{slot}_'::bytea IN substring(data FOR 80)) start
  WHERE get_byte(data, 0) = ascii('M') AND start > 0 AND length(data) < {largest}) TO STDOUT
