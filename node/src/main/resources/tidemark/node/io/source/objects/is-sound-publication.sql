-- For a row of pg_publication: whether it is one of this installation's, and publishes every kind of change.
(pubname = ANY ({publication_names}) AND pubinsert AND pubupdate AND pubdelete AND pubtruncate)
