package tidemark.node.command.cli;

import tidemark.node.Json;
import tidemark.core.ddl.SchemaChange;
import tidemark.node.bootstrap.setup.VerifiedSourceRecord;
import tidemark.core.capture.Admissions;
import tidemark.node.bootstrap.setup.Setup;
import java.util.stream.Stream;
import io.netty.handler.ssl.util.BouncyCastleUtil;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import tidemark.node.SourceMessageCodec;

/** Has libraries do their slow first-time work in the background, before anything waits for it. */
final class WarmUp {
  /** By then the start itself no longer needs the processors. */
  private static final long DELAY_SECONDS = 4;

  private WarmUp() {}

  /**
   * Netty loads Bouncy Castle for its first TLS context, and that tests itself for half a second.
   */
  static void tls() {
    CompletableFuture.delayedExecutor(0, TimeUnit.SECONDS)
        .execute(BouncyCastleUtil::isBcProvAvailable);
  }

  /** A node's roles begin by reading these, so it is called before the command line is parsed. */
  static void storedRecords() {
    CompletableFuture.delayedExecutor(0, TimeUnit.SECONDS)
        .execute(() -> Stream.of(Setup.class, Admissions.class, VerifiedSourceRecord.class, SchemaChange.Ddl.class).forEach(Json::prepare));
  }

  /** All channels would otherwise wait for this at the first schema change. */
  static void schemaChanges() {
    CompletableFuture.delayedExecutor(DELAY_SECONDS, TimeUnit.SECONDS)
        .execute(SourceMessageCodec::prepare);
  }
}
