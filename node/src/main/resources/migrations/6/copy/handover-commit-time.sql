ALTER TABLE tidemark_data.handover ADD commit_micros int8 NOT NULL DEFAULT 0;
