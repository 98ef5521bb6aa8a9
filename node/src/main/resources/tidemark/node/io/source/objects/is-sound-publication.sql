-- For a row of pg_publication: whether it is one of this installation's, and publishes every kind of change.
((pubname || '_') ^@ '{name}_' AND pubinsert AND pubupdate AND pubdelete AND pubtruncate)
