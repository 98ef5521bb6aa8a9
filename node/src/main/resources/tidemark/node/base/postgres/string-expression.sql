-- Extracts the expression from a function body ("prosrc", in the language "lanname") of the form SELECT expression, or
-- BEGIN RETURN expression; END. Returns NULL for any other body. The replica puts the result into a statement, so
-- outside quotes the expression may have no semicolon, no comment and no dollar quote. It may have no backslash either,
-- since each session reads one according to its standard_conforming_strings.
SELECT expression
FROM regexp_replace(prosrc, '(''[^'']*''|"[^"]*")|--[^\n\r]*', '\1', 'g') uncommented,
  LATERAL (
    SELECT (
      regexp_match(
        uncommented,
        CASE lanname
          WHEN 'sql' THEN '^\s*select\M(.*[^;\s])[;\s]*$'
          WHEN 'plpgsql' THEN '^\s*begin\s+return\M(.*);\s*end[;\s]*$' END,
        'i'))[1]) body(expression)
WHERE strpos(prosrc, chr(92)) = 0 AND expression ~ '^(?:[^;''"$/-]|''[^'']*''|"[^"]*"|[$][0-9]|-(?!-)|/(?![*]))+$'
