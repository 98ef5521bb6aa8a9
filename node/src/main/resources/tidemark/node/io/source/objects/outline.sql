-- Outlines the relations $1, which others have locked.
BEGIN
  RETURN QUERY SELECT state FROM ({outlines}) outlines;
END
