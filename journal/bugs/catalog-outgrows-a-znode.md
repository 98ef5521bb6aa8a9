# A schema of more than some 85,000 columns stopped capture for good

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** Capture failed at the same commit with `ConnectionLoss`, and a first start never ended. Any user could cause it with some 30 wide
tables.

**Cause.** The catalog was one znode, which ZooKeeper limits to 1 MB.

**Fix.** Every value goes through `ZnodeValues`. One above 512 kB, compressed, is first written in pieces that are named by their hash, and its znode
lists them. They are deleted with it.

**Cost.** The format of the state in ZooKeeper has changed. Pieces of a value that was overwritten, or whose writer died, stay until that path is
deleted or the replicator destroyed.

**Test.** `SchemaHistoryTest.aCatalogMayBeLargerThanAZnode`
