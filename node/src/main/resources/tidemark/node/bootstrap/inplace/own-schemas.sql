ARRAY(
  SELECT oid FROM pg_namespace
  WHERE nspname ~ '^(pg_|information_schema$|tidemark(_data|_cutoff|_switchover|_retired_.*|_grants_.*|_[0-9a-f]+_[0-9]+(_notes)?)?$)')
