-- Whether the installation is in use here. A database that was restored from a dump has the triggers, but no slot.
EXISTS (SELECT FROM pg_get_replication_slots() WHERE slot_name = '{name}'
        AND datoid = (SELECT oid FROM pg_database WHERE datname = current_database()))
