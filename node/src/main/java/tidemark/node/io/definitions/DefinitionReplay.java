package tidemark.node.io.definitions;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.core.ddl.SchemaChange.Redefined;
import tidemark.core.ddl.TransactionSnapshot;
import tidemark.core.log.Lsn;
import tidemark.node.Json;

/**
 * Brings a reading of the definitions up to date with the event trigger's reports, which it has to
 * be given in the order of their commits. A report replaces all the items of the objects that it
 * names.
 */
public final class DefinitionReplay {
  /** A copy keeps more than this many of the reports that its readings have seen. */
  static final int KEPT_REPORTS = 256;

  /** The owner of what belongs to no object. */
  private static final int REST = 0;

  private static final Comparator<JsonNode> BY_OWNER =
      Comparator.comparingLong(item -> Integer.toUnsignedLong(item.get("owner").asInt()));

  /** How {@code definitions.sql} sorts each list whose order matters. Format 5 stored no rank. */
  private static final Map<String, Comparator<JsonNode>> ORDER =
      Map.of(
          "statements",
          Comparator.<JsonNode>comparingLong(item -> item.path("rank").asLong(-1))
              .thenComparing(item -> item.has("rank") ? item.get("subject").asText() : ""),
          "authors",
          BY_OWNER
              .thenComparing(item -> !item.get("owns").asBoolean())
              .thenComparing(item -> item.get("role").asText()));

  private static final List<String> WITH_OTHERS_NAMES = List.of("DEFAULT", "PROTECTION", "RULE");

  private static final Map<String, Class<? extends Definitions.Item>> FOR_READERS =
      Map.of(
          "names", Definitions.Name.class,
          "statements", Definitions.Statement.class,
          "bindings", Definitions.Binding.class);

  private static final Map<String, Class<? extends Definitions.Item>> PARTS =
      Map.of(
          "relations", Definitions.Relation.class,
          "indexes", Definitions.Index.class,
          "constraints", Definitions.Constraint.class,
          "sequences", Definitions.Sequence.class,
          "statements", Definitions.Statement.class);

  /** What a report has done to the items of one object. */
  private record Edit(Set<ReplayedItem> removed, Set<ReplayedItem> added) {}

  /**
   * A report that has been taken in.
   *
   * @param edits empty if the reading had its changes already
   */
  private record Past(Set<Integer> owners, boolean renames, Map<Integer, Edit> edits) {}

  private final DefinitionReading reading;
  private final ObjectNode body;
  private final Set<ReplayedItem> original;
  private final Set<Integer> originalOwners;
  private final Set<ReplayedItem> items = new LinkedHashSet<>();
  private final Map<Integer, Set<ReplayedItem>> byOwner = new HashMap<>();
  private final NavigableMap<Long, List<Past>> byTransaction = new TreeMap<>();

  /** The objects that have changed, and could not be printed since. */
  private final Set<Integer> unprinted = new HashSet<>();

  /** Those of them that are views, and in which only the names of what they use have. */
  private final Map<Integer, FormerNames> onlyRenamed = new HashMap<>();

  /** Those of them that are views, and whose statement now only says that they are left out. */
  private final Set<Integer> withdrawnViews = new HashSet<>();

  /** The transaction of each report that the reading has seen, in order. */
  private final List<Long> alreadyRead = new ArrayList<>();

  /** The objects that reports have named since {@link #takeChanged}; at first, all. */
  private final Set<Integer> changed = new HashSet<>();

  private boolean inDoubt;

  public DefinitionReplay(DefinitionReading reading) {
    this.reading = reading;
    body = DefinitionTree.of(reading.body());
    ReplayedItem.allOf(body).forEach(this::add);
    original = new HashSet<>(items); // Set.copyOf would probe past thousands of near hashes.
    originalOwners = new HashSet<>(byOwner.keySet());
    changed.addAll(byOwner.keySet());
  }

  public void apply(Lsn commit, Redefined report) {
    long transaction = report.snapshot().transaction();
    Set<Integer> owners = new HashSet<>(report.objects());
    if (report.withRest()) {
      owners.add(REST);
    }
    changed.addAll(owners);
    boolean unread = reading.snapshot().missesAny(List.of(transaction));
    if (!unread) {
      alreadyRead.add(transaction);
    }
    // A reading's snapshot moves on while the catalogs look the same, and so past a change that is
    // undone again.
    Map<Integer, Edit> edits =
        unread || !reading.lsn().covers(commit) ? replace(owners, report, unread) : Map.of();
    byTransaction
        .computeIfAbsent(transaction, unused -> new ArrayList<>())
        .add(new Past(owners, report.renames(), edits));
  }

  private Map<Integer, Edit> replace(Set<Integer> owners, Redefined report, boolean unread) {
    List<Past> concurrent = missedBy(report.snapshot());
    Set<Integer> printed = new HashSet<>();
    List<ReplayedItem> news = List.of();
    boolean missesUnknown = mayHaveMissedPruned(report.snapshot());
    if (!report.body().isEmpty()) {
      ObjectNode part = DefinitionPrinter.bodyOf(report);
      missesUnknown |= part.has("before_installation");
      printed.addAll(owners);
      part.path("busy").forEach(id -> printed.remove(id.asInt()));
      news = new ArrayList<>(ReplayedItem.allOf(part));
      if (part.path("only_privileges").asBoolean() && !report.oldSnapshot()) {
        printed.addAll(completeFromEarlier(Sets.difference(owners, printed), news));
      }
    }
    if (unread) {
      noteRename(Sets.difference(owners, printed), printed, news);
    }
    onlyRenamed.keySet().removeAll(printed);
    Set<Integer> conflicting = inConflict(printed, news, report, concurrent, missesUnknown);
    printed.removeAll(conflicting);
    unprinted.removeAll(printed);
    withdrawnViews.removeAll(printed);
    if (unread) {
      unprinted.addAll(Sets.difference(owners, printed));
      conflicting.forEach(this::withdrawCode);
      if (report.renames() || report.body().isEmpty()) {
        Sets.difference(owners, printed).forEach(this::withdrawCode);
      }
      inDoubt |=
          !report.complete()
              || mayHaveMissedPruned(report.snapshot())
              || concurrent.stream().anyMatch(other -> !canMerge(report, owners, other));
    }
    Map<Integer, Set<ReplayedItem>> wanted = new HashMap<>();
    printed.forEach(owner -> wanted.put(owner, new LinkedHashSet<>()));
    for (ReplayedItem item : news) {
      if (printed.contains(item.owner())) {
        wanted.get(item.owner()).add(item);
      } else if (item.makesRole() || item.list().equals("authors")) {
        add(item);
      }
    }
    Map<Integer, Edit> edits = new HashMap<>();
    wanted.forEach((owner, after) -> edits.put(owner, replace(owner, after, concurrent)));
    return edits;
  }

  /**
   * For a report of {@code GRANT} or {@code REVOKE}, which has only the privileges of what is busy.
   * Adds their other items, where those are up to date, and returns these objects.
   */
  private Set<Integer> completeFromEarlier(Set<Integer> busy, List<ReplayedItem> news) {
    Set<Integer> known =
        Sets.difference(busy, unprinted).stream()
            .filter(owner -> ReplayedItem.in("names", itemsOf(owner)).findAny().isPresent())
            .collect(Collectors.toSet());
    news.removeIf(item -> known.contains(item.owner()) && !item.isPrivilege());
    known.stream()
        .flatMap(owner -> itemsOf(owner).stream())
        .filter(item -> !item.isPrivilege())
        .forEach(news::add);
    return known;
  }

  /**
   * The objects whose rights or code an old snapshot shows otherwise than the reading does, if it
   * may have missed a change that cannot be done again. Either may be the newer, so they count as
   * not printed.
   *
   * @param missesUnknown whether the snapshot may be older than all reports
   */
  private Set<Integer> inConflict(
      Set<Integer> printed,
      List<ReplayedItem> news,
      Redefined report,
      List<Past> concurrent,
      boolean missesUnknown) {
    TransactionSnapshot snapshot = report.snapshot();
    if (!report.oldSnapshot() || !reading.snapshot().seesMoreThan(snapshot)) {
      return Set.of();
    }
    Map<Integer, List<ReplayedItem>> after =
        news.stream().collect(Collectors.groupingBy(ReplayedItem::owner));
    return printed.stream()
        .filter(
            owner ->
                missesUnknown
                    || concurrent.stream()
                        .anyMatch(
                            it -> it.owners().contains(owner) && !it.edits().containsKey(owner)))
        .filter(owner -> after.containsKey(owner) && originalOwners.contains(owner))
        .filter(
            owner ->
                !ReplayedItem.rightsAndCode(itemsOf(owner))
                    .equals(ReplayedItem.rightsAndCode(after.get(owner))))
        .collect(Collectors.toSet());
  }

  /**
   * A command that renames does nothing else. So if a report shows one rename, the objects that it
   * could not print have only had that name in their text. Only an exact reading is sure to have a
   * view's text and the names in it from one moment.
   */
  private void noteRename(Set<Integer> skipped, Set<Integer> printed, List<ReplayedItem> news) {
    if (skipped.isEmpty() || !reading.isExact()) {
      return;
    }
    Map<Integer, List<ReplayedItem>> after =
        news.stream().collect(Collectors.groupingBy(ReplayedItem::owner));
    List<Integer> renamed =
        Sets.difference(printed, unprinted).stream()
            .filter(
                owner ->
                    ReplayedItem.isRenamed(itemsOf(owner), after.getOrDefault(owner, List.of())))
            .toList();
    for (int view : skipped) {
      Optional<FormerNames> names =
          unprinted.contains(view)
              ? Optional.ofNullable(onlyRenamed.remove(view))
              : creationOfPlainView(view).map(FormerNames::new);
      if (names.isPresent() && renamed.size() == 1 && haveOneOwner(view, renamed.get(0))) {
        names.get().add(renamed.get(0), ReplayedItem.named(itemsOf(renamed.get(0))).orElseThrow());
        onlyRenamed.put(view, names.get());
      }
    }
  }

  /** The view's owner is the one who renames. */
  private boolean haveOneOwner(int view, int renamed) {
    return Stream.concat(
                ReplayedItem.in("names", itemsOf(view)), ReplayedItem.in("names", itemsOf(renamed)))
            .map(name -> name.get("role"))
            .distinct()
            .count()
        == 1;
  }

  /** Empty if a trigger, rule or default of the view may have names in it too. */
  private Optional<String> creationOfPlainView(int view) {
    Set<ReplayedItem> own = itemsOf(view);
    return own.stream().anyMatch(item -> WITH_OTHERS_NAMES.stream().anyMatch(item::isStatement))
        ? Optional.empty()
        : own.stream()
            .filter(item -> item.isStatement("CODE"))
            .map(item -> item.fields().path("sql").asText())
            .filter(sql -> sql.startsWith("CREATE VIEW "))
            .findAny();
  }

  /**
   * A reading that has passed over a view has its old text beside the new names. So this takes the
   * former names from the replay of an earlier, exact reading, which has had the same reports.
   */
  void takeFormerNamesFrom(DefinitionReplay earlier) {
    if (!earlier.inDoubt) {
      onlyRenamed.putAll(Maps.filterKeys(earlier.onlyRenamed, unprinted::contains));
    }
  }

  /** For the views that can be made under their {@link FormerNames}. */
  private Map<Integer, String> scriptsOfRenamedViews() {
    Map<Integer, String> scripts = new HashMap<>();
    if (!onlyRenamed.isEmpty()) {
      Map<Integer, FormerNames.Named> present = new HashMap<>();
      byOwner.forEach(
          (owner, own) -> ReplayedItem.named(own).ifPresent(named -> present.put(owner, named)));
      onlyRenamed.forEach(
          (view, names) -> names.script(present).ifPresent(script -> scripts.put(view, script)));
    }
    return scripts;
  }

  /** A function or view that is listed as left out is better than one with a former meaning. */
  private void withdrawCode(int owner) {
    for (ReplayedItem item : List.copyOf(itemsOf(owner))) {
      if (item.isStatement("FUNCTION") || item.isStatement("CODE")) {
        if (item.fields().path("sql").asText().startsWith("CREATE VIEW ")) {
          withdrawnViews.add(owner);
        }
        remove(item);
        add(item.withSql(DefinitionPrinter.failing("its last change could not be printed")));
      }
    }
  }

  /** What the report's snapshot has missed is done again, such as a second new index. */
  private Edit replace(int owner, Set<ReplayedItem> after, List<Past> concurrent) {
    for (Past other : concurrent) {
      Edit edit = other.edits().getOrDefault(owner, new Edit(Set.of(), Set.of()));
      after.removeAll(edit.removed());
      after.addAll(edit.added());
    }
    Set<ReplayedItem> before = itemsOf(owner);
    before.stream().filter(ReplayedItem::makesRole).forEach(after::add);
    Edit edit =
        new Edit(
            Sets.difference(before, after).immutableCopy(),
            Sets.difference(after, before).immutableCopy());
    edit.removed().forEach(this::remove);
    edit.added().forEach(this::add);
    return edit;
  }

  /**
   * A rename takes no lock on what prints the name, so the other may have the former one. An old
   * snapshot can see a catalog row twice.
   */
  private static boolean canMerge(Redefined report, Set<Integer> owners, Past other) {
    Set<Integer> shared = Sets.intersection(owners, other.owners());
    return !report.renames()
        && !other.renames()
        && (shared.isEmpty()
            || (!report.oldSnapshot() && other.edits().keySet().containsAll(shared)));
  }

  /** What such a report has printed could undo a change that only the reading has by now. */
  private boolean mayHaveMissedPruned(TransactionSnapshot snapshot) {
    return alreadyRead.size() > KEPT_REPORTS && snapshot.missesAny(alreadyRead.subList(0, 1));
  }

  private List<Past> missedBy(TransactionSnapshot snapshot) {
    return Stream.concat(
            snapshot.inProgress().stream(),
            byTransaction.tailMap(snapshot.xmax()).keySet().stream())
        .filter(other -> other != snapshot.transaction())
        .flatMap(other -> byTransaction.getOrDefault(other, List.of()).stream())
        .toList();
  }

  /**
   * Whether the result has all that was reported, and the DDL of these transactions too, which may
   * have reported no definitions.
   */
  public boolean hasAllDdl(List<Long> transactions) {
    return hasReportsOf(transactions) && unknown().isEmpty();
  }

  /**
   * As {@link #hasAllDdl}, but for views that {@link #body} leaves out. No right on those can come
   * back, and the other objects' rights are as on the source.
   */
  public boolean hasAllRights(List<Long> transactions) {
    return hasReportsOf(transactions) && withdrawnViews.containsAll(unknown());
  }

  private boolean hasReportsOf(List<Long> transactions) {
    return !inDoubt
        && !reading
            .snapshot()
            .missesAny(transactions.stream().filter(it -> !byTransaction.containsKey(it)).toList());
  }

  /** The objects that could not be printed, and cannot be made under former names either. */
  private Set<Integer> unknown() {
    return Sets.difference(unprinted, scriptsOfRenamedViews().keySet());
  }

  /** Format 5 stored no bindings, and its DDL came without reports. */
  public boolean isOfFormat5() {
    return !body.has("bindings");
  }

  /** The objects that may have changed since the last call. */
  public Set<Integer> takeChanged() {
    Set<Integer> taken = new HashSet<>(changed);
    changed.clear();
    return taken;
  }

  /** Whether the object has changed, and could not be printed since. */
  public boolean isUnprinted(int owner) {
    return unprinted.contains(owner);
  }

  /** The words that the source prints without quotes, and that a server needs them for. */
  public Set<String> wordsToQuote(ReservedWords reserved) {
    return reserved.unknownTo(body);
  }

  /** Those of one object, and its bindings, with quotes around these words. */
  public Definitions namesAndStatementsOf(int owner, Set<String> wordsToQuote) {
    return parsed(owner, FOR_READERS, wordsToQuote);
  }

  /** The same for what one object is made of. Its sequences have no uses. */
  public Definitions partsOf(int owner, Set<String> wordsToQuote) {
    return parsed(owner, PARTS, wordsToQuote);
  }

  private Definitions parsed(
      int owner, Map<String, Class<? extends Definitions.Item>> lists, Set<String> wordsToQuote) {
    List<Definitions.Item> found = new ArrayList<>();
    for (ReplayedItem item : itemsOf(owner)) {
      Class<? extends Definitions.Item> type = lists.get(item.list());
      if (type != null) {
        ArrayNode copy = body.arrayNode().add(item.fields().<JsonNode>deepCopy());
        ReservedWords.quote(item.list(), copy, wordsToQuote);
        found.add(Json.read(Json.write(copy.get(0)), type));
      }
    }
    return new Definitions(found);
  }

  public boolean differsFromReading() {
    return !items.equals(original);
  }

  /** The JSON of {@code definitions.sql}. */
  public String body() {
    if (!differsFromReading()) {
      return reading.body();
    }
    ObjectNode result = body.deepCopy();
    Set<Integer> gone =
        items.stream()
            .filter(this::isSequenceOfFormerIdentity)
            .map(ReplayedItem::owner)
            .collect(Collectors.toSet());
    Map<Integer, String> scripts = scriptsOfRenamedViews();
    // Their owners and grants go by a name that another object may have by now.
    Set<Integer> leftOut = Sets.difference(withdrawnViews, scripts.keySet());
    for (String list : DefinitionReader.LISTS) {
      List<JsonNode> kept = new ArrayList<>();
      items.stream()
          .filter(item -> item.list().equals(list) && !gone.contains(item.owner()))
          .filter(item -> !tiesSequenceThatHasLeft(item))
          .filter(
              item ->
                  !list.equals("statements")
                      || !leftOut.contains(item.owner())
                      || item.isStatement("CODE"))
          .map(
              item ->
                  scripts.containsKey(item.owner()) && item.isStatement("CODE")
                      ? item.withSql(scripts.get(item.owner()))
                      : item)
          .forEach(item -> kept.add(item.fields()));
      kept.sort(ORDER.getOrDefault(list, BY_OWNER));
      result.putArray(list).addAll(kept);
    }
    return Json.write(result);
  }

  /** PostgreSQL drops it without an event. */
  private boolean isSequenceOfFormerIdentity(ReplayedItem item) {
    return item.list().equals("sequences")
        && item.fields().path("identity").asBoolean()
        && byOwner.getOrDefault(item.fields().get("owned_by").asInt(), Set.of()).stream()
            .filter(it -> it.isStatement("IDENTITY"))
            .noneMatch(it -> it.fields().get("creates").asInt() == item.owner());
  }

  /** The statement is the table's, and no report names the table that a sequence leaves. */
  private boolean tiesSequenceThatHasLeft(ReplayedItem item) {
    return item.isStatement("OWNED_BY")
        && item.fields().has("rank")
        && byOwner.getOrDefault((int) item.fields().get("rank").asLong(), Set.of()).stream()
            .filter(it -> it.list().equals("sequences"))
            .noneMatch(it -> it.fields().path("owned_by").asInt(item.owner()) == item.owner());
  }

  private Set<ReplayedItem> itemsOf(int owner) {
    return byOwner.getOrDefault(owner, Set.of());
  }

  private void add(ReplayedItem item) {
    items.add(item);
    byOwner.computeIfAbsent(item.owner(), unused -> new LinkedHashSet<>()).add(item);
  }

  private void remove(ReplayedItem item) {
    items.remove(item);
    byOwner.get(item.owner()).remove(item);
  }
}
