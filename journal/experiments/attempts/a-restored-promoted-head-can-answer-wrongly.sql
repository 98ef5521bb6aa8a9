-- Run on a promoted head before its dump. A restore makes rules after indexes and before it refreshes any view,
-- and to read the constant runs the check. See the entry of the same name in journal/bugs.
CREATE DOMAIN tidemark.labels_functions AS bool CHECK (tidemark.label_functions());
CREATE TABLE tidemark.labelled ();
CREATE RULE labels AS ON INSERT TO tidemark.labelled WHERE '{t}'::tidemark.labels_functions[] IS NULL DO INSTEAD NOTHING;
