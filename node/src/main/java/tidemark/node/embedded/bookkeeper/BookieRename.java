package tidemark.node.embedded.bookkeeper;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.discover.RegistrationManager;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Version;
import org.apache.bookkeeper.versioning.Versioned;
import org.slf4j.LoggerFactory;
import tidemark.node.base.security.AtomicFileWriter;

/**
 * Gives a stopped bookie's storage another id, in its ledgers' metadata and in its cookies. The
 * journal's cookie is changed last, so the next start completes a change that was cut short.
 */
final class BookieRename {
  static final Pattern ID = Pattern.compile("bookieHost: \"([^\"]*)\"");

  private BookieRename() {}

  static void ifNeeded(
      ServerConfiguration settings,
      RegistrationManager register,
      LedgerManager records,
      Predicate<String> wasThisBookie)
      throws Exception {
    Path journal = cookieIn(settings.getJournalDirNames()[0]);
    String cookie = Files.exists(journal) ? Files.readString(journal) : "";
    Matcher found = ID.matcher(cookie);
    if (!found.find()
        || found.group(1).equals(settings.getBookieId())
        || !cookie.contains(register.getClusterInstanceId())
        || !wasThisBookie.test(found.group(1))) {
      return;
    }
    BookieId from = BookieId.parse(found.group(1));
    BookieId to = BookieId.parse(settings.getBookieId());
    String renamed = cookie.substring(0, found.start(1)) + to + cookie.substring(found.end(1));
    try {
      if (!new String(register.readCookie(to).getValue(), UTF_8).equals(renamed)) {
        return; // The id is another storage's, so BookKeeper refuses this one.
      }
    } catch (BookieException.CookieNotFoundException e) {
      register.writeCookie(to, new Versioned<>(renamed.getBytes(UTF_8), Version.NEW));
    }
    for (var ranges = records.getLedgerRanges(settings.getZkTimeout()); ranges.hasNext(); ) {
      for (long ledger : ranges.next().getLedgers()) {
        rename(records, ledger, from, to);
      }
    }
    try {
      register.removeCookie(from, register.readCookie(from).getVersion());
    } catch (BookieException.CookieNotFoundException e) {
      // An earlier try got this far.
    }
    AtomicFileWriter.write(
        cookieIn(settings.getLedgerDirNames()[0]), AtomicFileWriter.SECRET, renamed);
    BookieCookies.sync(Path.of(settings.getJournalDirNames()[0]).getParent());
    AtomicFileWriter.write(journal, AtomicFileWriter.SECRET, renamed);
    LoggerFactory.getLogger(BookieRename.class)
        .info("queue: the bookie {} is now known as {}", from, to);
  }

  static Path cookieIn(String folder) {
    return Path.of(folder, "current", "VERSION");
  }

  /** Fails if capture changes the ledger meanwhile, and the bookie then starts again. */
  private static void rename(LedgerManager records, long ledger, BookieId from, BookieId to)
      throws ExecutionException, InterruptedException {
    try {
      Versioned<LedgerMetadata> found = records.readLedgerMetadata(ledger).get();
      LedgerMetadataBuilder next = LedgerMetadataBuilder.from(found.getValue());
      boolean changed = false;
      for (var ensemble : found.getValue().getAllEnsembles().entrySet()) {
        List<BookieId> bookies = new ArrayList<>(ensemble.getValue());
        changed |= Collections.replaceAll(bookies, from, to);
        next.replaceEnsembleEntry(ensemble.getKey(), bookies);
      }
      if (changed) {
        records.writeLedgerMetadata(ledger, next.build(), found.getVersion()).get();
      }
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof BKException.BKNoSuchLedgerExistsOnMetadataServerException)) {
        throw e;
      }
    }
  }
}
