BEGIN
  -- Tidemark calls only functions whose owner could take on its role anyway, as a superuser always can.
  IF NOT pg_has_role({role}, 'MEMBER') THEN
    EXECUTE format('GRANT %I TO CURRENT_USER', {role});
  END IF;
  BEGIN
    EXECUTE format('ALTER ROLE %I REPLICATION', {role});
  EXCEPTION WHEN insufficient_privilege THEN
    -- Amazon RDS and Aurora refuse the attribute, and have a role in its place.
    IF to_regrole('rds_replication') IS NULL THEN
      RAISE;
    END IF;
    EXECUTE format('GRANT rds_replication TO %I', {role});
  END;
  BEGIN
    EXECUTE format('GRANT EXECUTE ON FUNCTION pg_log_standby_snapshot() TO %I', {role});
  EXCEPTION WHEN insufficient_privilege OR undefined_function THEN
    NULL; -- PostgreSQL 15 lacks it, and a hosted service may withhold it. A failover of capture then takes longer.
  END;
END
