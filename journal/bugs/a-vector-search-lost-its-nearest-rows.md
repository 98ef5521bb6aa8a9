# A pgvector search lost its nearest rows while they were updated

Fixed. Wrong answer.

**How it showed.** Behind a stalled channel, 9 of the 10 nearest rows were gone from the answer, though only a counter had changed.

**Cause.** An HNSW scan gives a bounded number of rows, and the view filters them afterwards. In the undo table's index, the published version was among hundreds with the same
vector. In the current rows' index, unpublished inserts take the places in the same way.

**Fix.** No index of an extension's access method is built on the undo table, and one that is there is dropped. If the source has HNSW, the replica's database gets
`hnsw.iterative_scan = strict_order`, so that a scan goes on until it has enough visible rows.

**Cost.** Such a search scans the undo table. A scan still ends after `hnsw.max_scan_tuples`, 20,000 by default.

**Test.** `ApproximateIndexTest`, with a stand-in. With pgvector itself, by hand and behind a stalled channel: 5,000 unpublished updates changed nothing in the answer. Beside 500 unpublished inserts
near the query, 7 of the same 10 rows were found, where the scan that does not go on found none. The search stays approximate, and the new rows change its graph.
