-- A view repeats its conditions for each table of the storage, and JIT compiles every one of them anew for each query:
-- 18 s for a query of 3 ms on 90 partitions. So this turns it off for the database, unless an operator has chosen
-- there.
CREATE FUNCTION tidemark_data.turn_jit_off() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF pg_has_role((SELECT datdba FROM pg_database WHERE datname = current_database()), 'USAGE') AND NOT EXISTS (
    SELECT FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase, unnest(setconfig) setting
    WHERE datname = current_database() AND setrole = 0 AND setting ^@ 'jit') THEN
    EXECUTE format('ALTER DATABASE %I SET jit_above_cost = -1', current_database());
  END IF;
END $$;

-- For a promotion.
CREATE FUNCTION tidemark_data.reset_jit() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  IF EXISTS (
    SELECT FROM pg_db_role_setting JOIN pg_database d ON d.oid = setdatabase
    WHERE datname = current_database() AND setrole = 0 AND 'jit_above_cost=-1' = ANY (setconfig) AND pg_has_role(datdba, 'USAGE')) THEN
    EXECUTE format('ALTER DATABASE %I RESET jit_above_cost', current_database());
  END IF;
END $$;
