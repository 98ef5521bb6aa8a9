-- The built-in functions that a replica may compute, as patterns for "name(argument types)", each with what must be the
-- same as on the source. The first that matches counts. IMMUTABLE proves nothing: such a function may still follow a
-- setting of the writer's session, the system's C library or its time zones. Those are not listed.
VALUES
  -- Not proven, though their namesakes below are: age follows the writer's TimeZone, and these lengths the C library.
  (0, NULL, 'age\(timestamp with time zone.*|length\((lseg|path)\)'),
  (1, 'text search', '(jsonb?_)?to_tsvector\(regconfig.*|(plain|phrase|websearch_)?to_tsquery\(regconfig.*'),
  -- These have been changed between releases, or have not been compared.
  (2, 'release', '(numeric_(power|exp|ln|log)|pow|power|exp|ln|log|log10|width_bucket)\(numeric.*'),
  (3, 'release', '((extract|date_part|date_trunc)\(text, interval|(age|date_bin|width_bucket|justify_\w+)\(.*)\)'),
  (4, 'release, encoding', '(normalize|is_normalized|unistr|to_ascii|ts_match_(qv|vq)|tsquery_(and|or|not|phrase))\(.*'),
  (5, 'release, encoding, default locale', 'jsonb_path_(exists|match|query_array|query_first)(_opr)?\(.*'),
  -- Comparing text, folding its case, and classes of characters.
  (6, 'encoding, default locale', 'jsonb_(lt|le|gt|ge)\(.*'),
  (7, 'encoding, locale', '(text_|bpchar|name)(lt|le|gt|ge)\(.*|(lower|upper|initcap|casefold)\(text\)'),
  (8, 'encoding, locale', '((text|bpchar|name)(icn?like|(ic)?regex(eq|ne))|regexp_\w+)\(.*|substring\(text, text.*'),
  -- The bytes of text. They also order the keys of jsonb, and the words of a tsvector.
  (9, 'encoding', '(md5|octet_length|bit_length|ascii|chr|hashtext|hashtextextended|decode)\(.*|char\(text\)'),
  (10, 'encoding', 'jsonb_(pretty|\w+_text)\(.*|(array_to_tsvector|tsvector_(to_array|concat))\(.*'),
  -- Arithmetic.
  (11, '', '(int[248]+|float[48]+)(pl|mi|mul|div|mod|um|up|abs|and|or|xor|not|shl|shr)\(.*'),
  (12, '', '(numeric_(add|sub|mul|div|mod|uminus|uplus|abs)|cash_(pl|mi|mul_\w+|div_\w+)|\w+_mul_cash)\(.*'),
  (13, '', '(abs|mod|div|sign|round|trunc|ceil|ceiling|floor|d?sqrt|gcd|lcm|factorial|pi|degrees|radians)\(.*'),
  (14, '', '(scale|min_scale|trim_scale|num_nulls|num_nonnulls|hashint[248](extended)?|(int[248]|uuid_)send)\(.*'),
  -- Comparisons and casts.
  (15, '', '(int[248]+|float[48]+|bool|char|oid|bytea|bit|varbit)(eq|ne|lt|le|gt|ge)\(.*'),
  (16, '', '(numeric|cash|uuid|enum|network|macaddr8?|pg_lsn|interval)_(eq|ne|lt|le|gt|ge)\(.*'),
  (17, '', '(date|time|timetz|timestamp|timestamptz)_(eq|ne|lt|le|gt|ge)(_date|_timestamp)?\(.*'),
  (18, '', '(int[248]|float[48]|numeric|bool|text|varchar|bpchar|char|bit|varbit|cidr|bytea)\(.*'),
  -- Dates and times, in no time zone but UTC.
  (19, '', '(date|time|timetz|timestamp|timestamptz|interval|make_(date|time|timestamp|interval)|to_timestamp)\(.*'),
  (20, '', '(date_(pli|mii|mi)|(date|time|timestamp)_(pl|mi)_interval|timestamp(tz)?_mi|time_mi_time|datetime_pl)\(.*'),
  (21, '', '(interval_(pl\w*|mi|um|mul|div)|mul_d_interval|integer_pl_date|timedate_pl|isfinite|overlaps)\(.*'),
  (22, '', '(extract|date_part|date_trunc)\(text, [a-z ]+\)|timezone\(interval, .*'),
  (23, '', '(timezone|date_trunc)\(text, timestamp .*\) in UTC'),
  -- Text and bytes.
  (24, '', '(textcat|textanycat|anytextcat|(text|bpchar|name)(eq|ne|like|nlike)|like_escape|starts_with)\(.*'),
  (25, '', '((char_|character_)?length|substr|substring|left|right|[blr]trim|[lr]pad|replace|translate|repeat)\(.*'),
  (26, '', '(reverse|overlay|split_part|strpos|position|string_to_array|to_hex|to_bin|to_oct|quote_literal)\(.*'),
  (27, '', '(encode|byteacat|sha\d+|crc32c?|[gs]et_(bit|byte)|bit(and|or|xor|not|cat|shift\w+|_count))\(.*'),
  (28, '', '(setweight|strip|ts_delete|ts_filter|similar_to_escape)\(.*'),
  -- JSON.
  (29, '', 'jsonb?_((object_field|array_element|extract_path)(_text)?|typeof|array_length|strip_nulls|object)\(.*'),
  (30, '', 'jsonb_(eq|ne|exists|exists_any|exists_all|contains|contained|concat|delete|delete_path|set|set_lax|insert)\(.*'),
  -- Arrays, ranges, addresses and points.
  (31, '', '(array_(length|ndims|dims|lower|upper|append|prepend|cat|fill|positions?|remove|replace|eq|ne))\(.*'),
  (32, '', '(arraycontains|arraycontained|arrayoverlap|cardinality|trim_array)\(.*'),
  (33, '', '((int4|int8|num|date|ts|tstz)range|(lower|upper)(_inc|_inf)?|isempty|range_\w+|elem_contained_by_range)\(.*'),
  (34, '', '(host|family|network|(net|host)mask|(set_)?masklen|broadcast|network_(sub|sup)(eq)?)\(.*'),
  (35, '', 'point\(double precision, double precision\)')
