-- Workers now count the rows that they have changed themselves.
SELECT tidemark_data.discard('FUNCTION', 'tidemark_data.raise_missing_rows');
