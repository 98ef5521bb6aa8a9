package tidemark.node.promote.convert;

import java.util.List;

/**
 * What the source has beside its rows, as {@code definitions.sql} reports it. Names are quoted and
 * qualified unless they say otherwise, and what is absent is an empty text.
 */
public record Definitions(List<Item> items) {
  /** One definition. */
  sealed interface Item {
    /** The source's OID of the relation or function that it belongs to; 0 if there is none. */
    int owner();
  }

  /** A plain or partitioned table. */
  record Relation(
      int owner,
      String name,
      boolean unlogged,
      List<Column> columns,
      String partitionKey,
      List<Integer> parents,
      String bound)
      implements Item {
    boolean isPartitioned() {
      return !partitionKey.isEmpty();
    }
  }

  /** A column; {@code generated} is its expression. */
  record Column(String name, String type, boolean notNull, String generated, boolean virtual) {
    String unquoted() {
      return name.startsWith("\"")
          ? name.substring(1, name.length() - 1).replace("\"\"", "\"")
          : name;
    }

    String plain() {
      return name + " " + type;
    }

    String declaration() {
      return generated.isEmpty()
          ? plain()
          : "%s GENERATED ALWAYS AS (%s) %s"
              .formatted(plain(), generated, virtual ? "VIRTUAL" : "STORED");
    }
  }

  /**
   * An index, and the key or exclusion constraint that it is for.
   *
   * @param method what follows {@code USING}
   * @param parent the index of a partitioned table that it is a part of
   */
  record Index(
      int owner,
      String table,
      String name,
      String qualifiedName,
      boolean unique,
      boolean exclusion,
      String method,
      String constraint,
      String parent)
      implements Item {}

  /**
   * A constraint without an index of its own.
   *
   * @param name not quoted
   * @param index the one that a foreign key refers to
   */
  record Constraint(
      int owner,
      Kind kind,
      String target,
      String name,
      String definition,
      boolean valid,
      String index)
      implements Item {
    enum Kind {
      CHECK,
      DOMAIN,
      FOREIGN_KEY
    }
  }

  /** A sequence, and the columns that own it or name it in their default. */
  public record Sequence(
      int owner,
      String name,
      long start,
      long increment,
      long min,
      long max,
      long cache,
      boolean cycle,
      List<Use> uses)
      implements Item {
    public record Use(int table, String column, String type) {}
  }

  /** Anything that is simply run. */
  record Statement(Stage stage, int owner, String subject, String sql) implements Item {}

  /** When a statement is run. */
  enum Stage {
    /** What tables are made from: schemas, extensions, types, sequences, and most functions. */
    FOUNDATION,
    /** Views, and the functions that depend on a table. */
    CODE,
    DEFAULT,
    /** Triggers, rules and policies. */
    RULE,
    ACCESS,
    /** What belongs where the rows are: storage options, statistics, comments on indexes. */
    TUNING,
    COMMENT,
    REFRESH,
    /** Never: it is only reported. */
    UNSUPPORTED
  }

  <T extends Item> List<T> all(Class<T> kind) {
    return items.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
