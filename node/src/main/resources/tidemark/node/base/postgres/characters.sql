-- Asks the source for the UTF-8 form of every non-ASCII character of its encoding. The result is left in the setting
-- tidemark.characters, as space-separated pairs "source hex:UTF-8 hex". A server encoding is either single-byte or EUC,
-- whose longer characters begin with the byte 8e or 8f.
DO $$
DECLARE
  encoding name := getdatabaseencoding();
  longest int := pg_encoding_max_length(pg_char_to_encoding(encoding));
  candidate bytea;
  pairs text[];
BEGIN
  FOR candidate IN
    SELECT decode(to_hex(byte), 'hex') FROM generate_series(128, 255) byte WHERE longest = 1
    UNION ALL
    SELECT decode('8e' || to_hex(byte), 'hex') FROM generate_series(161, 254) byte WHERE longest > 1
    UNION ALL
    SELECT decode(prefix || to_hex(high) || to_hex(low), 'hex')
    FROM unnest('{"", 8f, 8ea1, 8ea2, 8ea3, 8ea4, 8ea5, 8ea6, 8ea7}'::text[]) prefix,
         generate_series(161, 254) high, generate_series(161, 254) low
    WHERE length(prefix) / 2 + 2 <= longest
  LOOP
    BEGIN
      pairs := pairs || concat(encode(candidate, 'hex'), ':', encode(convert(candidate, encoding, 'UTF8'), 'hex'));
    EXCEPTION WHEN untranslatable_character OR character_not_in_repertoire THEN
      NULL;
    END;
  END LOOP;
  PERFORM set_config('tidemark.characters', array_to_string(pairs, ' '), false);
END $$
