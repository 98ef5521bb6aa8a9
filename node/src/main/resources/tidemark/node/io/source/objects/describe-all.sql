-- Describes the relations $1 inside a user's transaction, which has locked $2 exclusively.
#variable_conflict use_column
BEGIN
  SELECT bool_and(complete), json_agg(state), string_to_array(string_agg(array_to_string(types, ' '), ' '), ' ')::oid[],
         array_agg(row_type) FILTER (WHERE row_type IS NOT NULL), array_agg(id) FILTER (WHERE unprepared)
  INTO _complete, _relations, _roots, _row_types, _unprepared FROM ({describe}) described;
END
