ALTER TABLE tidemark_data.setup ALTER format SET DEFAULT 8;

-- The copy's duplicate of the set-up in ZooKeeper.
UPDATE tidemark_data.setup SET setup = regexp_replace(setup, '^[{]"format":7,', '{"format":8,');
