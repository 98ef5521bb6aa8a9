# Failover times

## Capture from PostgreSQL
A new walsender reads the WAL from the slot's `restart_lsn`, which trailed by up to 30 s. Capture now asks the source for a restart point every 8 MB.
