-- This database's encoding and default locale, as options of CREATE DATABASE. Different spellings of one locale's name
-- are normalized.
SELECT format('ENCODING %L LC_COLLATE %L LC_CTYPE %L', pg_encoding_to_char(encoding),
         regexp_replace(replace(datcollate, 'POSIX', 'C'), 'utf-?8', 'UTF-8', 'i'),
         regexp_replace(replace(datctype, 'POSIX', 'C'), 'utf-?8', 'UTF-8', 'i'))
    || CASE datlocprovider
         WHEN 'i' THEN concat(' LOCALE_PROVIDER icu ICU_LOCALE ',
           quote_literal(replace(coalesce(to_jsonb(d) ->> 'datlocale', to_jsonb(d) ->> 'daticulocale'), '_', '-')),
           ' ICU_RULES ' || quote_literal(to_jsonb(d) ->> 'daticurules'))
         WHEN 'b' THEN ' LOCALE_PROVIDER builtin BUILTIN_LOCALE ' || quote_literal(to_jsonb(d) ->> 'datlocale')
         ELSE '' END
FROM pg_database d WHERE datname = current_database()
