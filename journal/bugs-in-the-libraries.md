# Bugs in BookKeeper and ZooKeeper

Each has [a patch and a test](../docs/internals/library-patches.md). The reports are ready to file, and **none has been filed yet.**

Each is for BookKeeper 4.18.2 or ZooKeeper 3.9.5, on Linux with Java 17. B10, B11, Z3 and Z4 should go to the project's security contact first.

## B1
**DbLedgerStorage: a checkpoint after a failed one reports success, and acknowledged entries are lost.**
`SingleDirectoryDbLedgerStorage.checkpoint` swaps the write caches and then writes `writeCacheBeingFlushed` to the entry log. If that throws, the entries stay in that cache.
The next call returns at once if `writeCache.isEmpty()`, without looking at the other cache. Its caller then advances the journal's mark past entries that are only in memory.
A shutdown on a full disk makes exactly these two calls.
*To reproduce:* add an entry, rename the ledger directory, call `flush()` (it throws), rename the directory back, and call `flush()` again. It returns normally.
*Expected:* it writes the pending cache or throws. *Suggested fix:* refuse all checkpoints after one has failed.

## B2
**The entry log accepts entries after a write has failed.**
`BufferedChannel.write` copies into its buffer, flushing whenever that is full, and adds to `position` only at the end. If a flush throws half way, some bytes are in the file or the buffer and `position` does not count them.
Later entries are indexed at wrong offsets. Compaction writes here too, outside any checkpoint. We found this by reading the code, and have not seen the wrong offsets.
*To reproduce:* make one `DefaultEntryLogger.addEntry` fail, and call it again. It succeeds. *Suggested fix:* fail the log for good, or roll over to a new file.

## B3
**DbLedgerStorage: an add that races with a checkpoint corrupts that entry.**
`addEntry` calls `writeCache.put` under an optimistic stamp, and repeats it if the stamp is invalid. The first `put` is not undone. If its thread stalls inside `put` while a checkpoint swaps, writes and clears that cache,
it then inserts an index entry for a buffer that later entries overwrite. When that cache is next flushed, those bytes replace the good entry.
*To reproduce:* pass a `ByteBuf` that blocks while it is copied, and call `flush()` meanwhile. Then flush, add two entries and flush again. With read-ahead off, reading the entry fails because another entry is found in its place.
*Suggested fix:* hold the read lock for every `put`.

## B4
**Journal replay accepts a record that was written in part.**
Journal records have no checksum, and the file is extended with zeros ahead of time. A record that a full disk cut short is replayed with zeros for its end.
An entry then fails its digest, and no recovery of the ledger can get past it. A master key is stored wrong: the bookie refuses that ledger's adds and fences, or fails at every start if its index has the true key.
*To reproduce:* end a journal file inside an entry or a key record, pad it with zeros, and start the bookie.
*Expected:* the record, which was never acknowledged, is dropped. *Suggested fix:* a checksum for each record.

## B5
**A bookie that fails cannot be started again in the same process.**
(a) If the constructor of `SingleDirectoryDbLedgerStorage` fails to open the location index, the ledger index stays open and locked.
(b) If the flush in its `shutdown` throws, neither index is closed.
(c) `BookieImpl.shutdown` does nothing unless `isRunning()`, so a bookie that did not finish starting keeps its threads.
(d) `checkpoint` still succeeds on a storage that was shut down, so such a thread can advance the mark of a journal that now belongs to the next bookie.
*To reproduce (a):* put a regular file at `current/locations`, initialize the storage, remove the file, and initialize again.
*Suggested fix:* release each resource in a `finally`, and refuse checkpoints after shutdown.

## B6
**A bookie that shuts itself down closes RocksDB while reads are running.**
On a disk error `BookieImpl` shuts the storage down, while the request processor's threads may be inside `getEntry`. A read of a closed RocksDB handle crashed our JVM.
*To reproduce:* fill the disk of a bookie under read load, repeatedly. *Suggested fix:* drain the request processor first.

## B7
**A V2 client cannot decode EUNKNOWNLEDGERSTATE.**
`ReadEntryProcessor` answers `BookieProtocol.EUNKNOWNLEDGERSTATE` for a missing entry of a ledger in limbo. `PerChannelBookieClient.getStatusCodeFromErrorCode` has no case for it and throws `IllegalArgumentException`, which closes the channel.
*To reproduce:* call `setLimboState`, and read past the ledger's end with `useV2WireProtocol=true`. *Suggested fix:* map it to `StatusCode.EUNKNOWNLEDGERSTATE`.

## B8
**A power loss after a bookie's first start can leave it unable to start.**
`Cookie.writeToFile` neither syncs the file nor replaces it atomically, while the duplicate in ZooKeeper is durable. After a power loss the cookie can be empty or missing, and validation then fails at every start.
*To reproduce:* create an empty `current/VERSION` in a new journal directory, and start the bookie. *Suggested fix:* write a temporary file, sync it, rename it, and sync the directory.

## B9
**The V2 client leaks the buffers of a batch read's response.**
`ResponseEnDeCoderPreV3.decode` calls `data.retain()` on a new `ByteBufList`, so its count is 2. When no request waits for the response any more, `readV2Response` releases it once, and nothing else does.
Against slow bookies our client ran out of direct memory within a minute.
*To reproduce:* decode a `BATCH_READ_ENTRY` response with one entry, and release the frame and the response. The frame's `refCnt()` is 1. *Suggested fix:* drop that `retain`, and the releases that balance it.

## B10
**A bookie with client authentication by TLS serves clients that never start TLS.**
TLS is an upgrade that the client asks for. With `tlsProviderFactoryClass` set and the default authentication provider, a client that does not ask can still read and write.
*To reproduce:* send a V2 read request on a plain socket. *Expected:* it is refused without further settings. *Suggested fix:* require a completed handshake whenever client authentication is on.

## B11
**Plaintext sent with the StartTLS request is read as if it had come through TLS.**
The `SslHandler` is added in front of a `LengthFieldBasedFrameDecoder` that keeps the bytes it has buffered. Someone on the network path can append all but the last byte of a request to StartTLS.
The real client's first encrypted byte completes it, and it runs with that client's rights.
*To reproduce:* do that with a read request, and receive its answer. *Suggested fix:* close the connection if the decoder holds any bytes at the upgrade.

## B12
**With an ack quorum below the write quorum, a bookie that returns delays the writes to the others.**
`PendingAddOp` sends each entry to every bookie of its write set. For one that does not read, the requests stay in Netty's outbound buffer, also after they have their quorum or have timed out.
When it reads again, the event loop flushes them all, and the other bookies' channels on that loop wait. The buffer's high-water mark is no remedy, since a low one also fails a burst to healthy bookies.
*To reproduce:* with one I/O thread and quorums of 3 and 2, add some thousand entries a second, and stop one bookie for 6 s. Adds take up to 0.7 s when it continues.
*Suggested fix:* hold back the writes to a bookie that lags behind the quorum, and drop each once its entry is acknowledged.

## B13
**A bookie's garbage collector removes live ledgers after a stale listing.**
`ScanAndCompareGarbageCollector` removes each local ledger that ZooKeeper does not list. It calls `sync` first, but a ZooKeeper leader answers that without a quorum.
One that wakes from a pause therefore serves its old state until it notices its successor, and lacks the ledgers that were created meanwhile. `verifyMetadataOnGC` reads from the same server.
*To reproduce:* with a short `gcWaitTime` and a long `zkTimeout`, stop the ZooKeeper leader with `SIGSTOP`, create and write a ledger under its successor, and continue the old leader. It depends on which server the bookies' clients try.
*Suggested fix:* confirm each removal with a `multi` that checks the ledger's znode.

## B14
**`ZooKeeperClient` leaks a handle at each failed try to reconnect, and a client stops seeing bookies come and go.**
`clientCreator` does not close the new handle when `waitForConnection` times out. All handles share one watcher, so when a stray one expires, the live one is closed. Its watches get no `Expired` event, and are never set again.
*To reproduce:* stop ZooKeeper for several session timeouts, start it, and count the client's `SendThread`s. *Suggested fix:* close the handle when the wait fails.

## B15
**After ZooKeeper is restored from a backup, new ledgers get the ids of ledgers that the bookies still have.**
The id is the number of a sequential znode. A bookie accepts the new ledger's entries beside the old one's, and a recovery takes the old ones for its further entries.
*To reproduce:* copy ZooKeeper's data, write a long ledger, put the copy back, write a short ledger, and recover it. *Suggested fix:* offer a generator of random ids.

## B16
**A client deadlocks when a bookie closes connections that ask for TLS.**
`PerChannelBookieClient.failTLS` holds the object's monitor while `disconnect` waits for the channel to close. The event loop of an earlier channel can call it for a newer one, whose own loop needs the monitor in `channelInactive` first. A bookie closes connections between binding its port and starting.
*To reproduce:* with TLS and four event loops, read from eight threads at a socket that closes or resets each connection. *Suggested fix:* do not wait for the close.

## B17
**The garbage collector removes an entry log while the location index still points into it.**
`DbLedgerStorage` removes a deleted ledger's locations only after the next checkpoint. If the bookie is killed before that, and ZooKeeper is restored to a state with that ledger, its reads fail with an I/O error for good.
*To reproduce:* delete a ledger, remove its entry log, and read one of its entries. *Suggested fix:* call `removeOffsetFromDeletedLedgers` before an entry log is removed.

## Z1
**A power loss can leave a server with no valid snapshot.**
`ZooKeeperServer.loadData` calls `takeSnapshot()`, which neither syncs nor writes atomically. If the zxid is unchanged, as after the first election, it truncates the only snapshot and writes it again.
A power loss then leaves an empty file, and the server cannot start. A standalone server's `snapshot.0` is not synced either.
*To reproduce:* cut the power within seconds of the first start, or hard-link `snapshot.0`, call `FileTxnSnapLog.save(…, false)`, and see that it is still the same file.
*Suggested fix:* always use `AtomicFileOutputStream`, and sync the directory.

## Z2
**An embedded server has no safe way to report a fatal error.**
With `ExitHandler.LOG_ONLY`, `requestSystemExit` returns, so `takeSnapshot` goes on as if the snapshot had been written. When a standalone server's transaction log fails, the server closes its port, and `ZooKeeperServerEmbedded` tells its owner nothing.
*To reproduce:* create a directory named `log.1` in a new server's `version-2`, and open a session. *Suggested fix:* an exit handler that throws, and a future that completes when the server stops.

## Z3
**A few idle connections to the election port prevent an election.**
Without SASL, `QuorumCnxManager`'s listener calls `receiveConnection` on its accepting thread, which waits for each peer's TLS handshake and first message in turn.
*To reproduce:* with `sslQuorum=true`, open 45 connections to one member's election port and send nothing, then restart the other two members. No quorum formed within a minute.
*Suggested fix:* always use `receiveConnectionAsync`, with a bound that drops the oldest pending connection.

## Z4
**Unauthenticated connections can exhaust a server's heap.**
`NIOServerCnxn.readLength` on the client port, and `LearnerHandler` on the quorum port, allocate the length that a peer announces, up to a megabyte, before the peer has sent or proved anything.
`maxClientCnxns` applies to each address, and only on the client port.
*To reproduce:* against a heap of 512 MB, open 600 connections that each announce a megabyte. *Suggested fix:* a small limit on the first message, and a bound on connections that have not sent it yet.

## Z5
**A member that was partitioned rejoins only at TCP's next retransmission.**
`QuorumCnxManager` keeps its connections, and the member's notifications wait in their sockets while TCP doubles its timeout. Nothing opens a new connection when the partition heals.
*To reproduce:* drop a member's packets for 8 s. It was still `LOOKING` 7 s after they flowed again, and losing another member in that time costs the quorum.
*Suggested fix:* call `softHalt()` when a `LOOKING` member has received no notification for some seconds.

## Z6
**The transaction log is written again after a failed write, and acknowledged transactions are lost.**
If `FileTxnLog.commit` fails half way, its `BufferedOutputStream` keeps the whole buffer. `SyncRequestProcessor.shutdown` and `close` flush it again, behind its first part,
and a quorum member goes on appending to that file after the next election. A reader takes the seam for the end of the file, or fails with "Unreasonable length" at every start.
A log that was cut short in its 16 bytes of header fails every start too. So does the gap that a power loss leaves if the next server has read unsynced records, and gone on in a new log.
*To reproduce:* let one write to the log succeed in part, as `prlimit --fsize` does, lift the limit, write more, and restart. *Suggested fix:* never write to that file again.

## Z7
**A snapshot that fails replaces a good one, even when written atomically.**
`FileSnap.serialize` closes its stream also after an exception, and `AtomicFileOutputStream.close` then renames the part over the file.
*To reproduce:* call `FileTxnSnapLog.save(…, true)` twice at one zxid, the second time with a tree whose `serialize` throws. *Suggested fix:* call `abort` on failure.

## Z8
**A failed write of the accepted epoch stops every later start.**
`Leader.getEpochToPropose` counts the new epoch as agreed before it stores it. If that write fails, only one follower's thread ends, and the leader later stores the epoch as current.
*To reproduce:* fill the disks of all members, free them, and restart the leader: "The accepted epoch, 6 is less than the current epoch, 7". *Suggested fix:* stop leading if that write fails.
