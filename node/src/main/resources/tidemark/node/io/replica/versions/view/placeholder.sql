-- See PlaceholderViews. The columns come from the function: the planner would decide a reader's condition on constants
-- by itself, and return no rows without running anything. The guard gives the better message where it fails.
CREATE SCHEMA IF NOT EXISTS {schema};
CREATE VIEW {view} AS SELECT * FROM tidemark_data.refusal() AS ({columns}) WHERE (SELECT tidemark.guard()){condition};
SELECT tidemark_data.refuse_partial_dumps({name});
