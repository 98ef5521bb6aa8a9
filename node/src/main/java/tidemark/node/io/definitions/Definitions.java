package tidemark.node.io.definitions;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tidemark.node.Json;
import tidemark.node.base.postgres.Sql;

/**
 * What the source has beside its rows, as {@code definitions.sql} reports it. Names are quoted and
 * qualified unless they say otherwise, and what is absent is an empty text.
 */
public record Definitions(List<Item> items) {
  /** One definition. */
  public sealed interface Item {
    /** The source's OID of the object that it belongs to; 0 if there is none. */
    int owner();
  }

  /**
   * A role that has fewer privileges on the source than Tidemark, and whose code an object may run.
   *
   * @param role not quoted
   * @param name the object's name, without a function's arguments
   * @param owns false if this says that the object uses the role's code. A table that uses its own
   *     owner's has an item of each kind, and the owner's comes first
   * @param target in that case, what follows {@code ALTER} to name the object
   * @param owningRole the object's owner
   */
  public record Author(
      int owner, String role, String name, boolean owns, String target, String owningRole)
      implements Item {}

  /** What the source's server brings to the meaning of its definitions. */
  public record Server(String locale) implements Item {
    @Override
    public int owner() {
      return 0;
    }
  }

  /**
   * The name of an object, without a function's arguments.
   *
   * @param role the object's owner, not quoted
   * @param arguments the types of a function's arguments
   */
  public record Name(int owner, Namespace kind, String name, String role, String arguments)
      implements Item {
    public enum Namespace {
      SCHEMA,
      RELATION,
      TYPE,
      ROUTINE
    }
  }

  /** Where else a partition key or a check is sure to judge a row as it does on the source. */
  public enum Portability {
    ANY_SERVER,
    SAME_LOCALE,
    NONE
  }

  /** A plain or partitioned table. */
  public record Relation(
      int owner,
      String name,
      boolean unlogged,
      List<Column> columns,
      String partitionKey,
      Portability keyPortability,
      List<Integer> parents,
      String bound)
      implements Item {
    public boolean isPartitioned() {
      return !partitionKey.isEmpty();
    }

    public String create(List<String> declarations) {
      return "CREATE %sTABLE %s (%s)%s"
          .formatted(
              unlogged && !isPartitioned() ? "UNLOGGED " : "",
              name,
              String.join(", ", declarations),
              isPartitioned() ? " PARTITION BY " + partitionKey : "");
    }

    /** Makes it a partition or a child. */
    public String join(Relation parent) {
      return parent.isPartitioned()
          ? "ALTER TABLE %s ATTACH PARTITION %s %s".formatted(parent.name, name, bound)
          : "ALTER TABLE %s INHERIT %s".formatted(name, parent.name);
    }

    public boolean isPartitionedByExpression() {
      return partitionKey.indexOf('(') != partitionKey.lastIndexOf('(');
    }
  }

  /** A column; {@code generated} is its expression. */
  public record Column(
      int number, String name, String type, boolean notNull, String generated, boolean virtual) {
    public String unquoted() {
      return Sql.unquoted(name);
    }

    public String plain() {
      return name + " " + type;
    }

    public String declaration() {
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
   * @param parsesOwnType whether it has a literal of a user's type, which may be read by user code
   */
  public record Index(
      int owner,
      String table,
      String name,
      String qualifiedName,
      boolean unique,
      boolean exclusion,
      String method,
      String constraint,
      String parent,
      boolean parsesOwnType)
      implements Item {
    public String create() {
      return "CREATE %sINDEX %s ON ONLY %s USING %s"
          .formatted(unique ? "UNIQUE " : "", name, table, method);
    }

    public String addConstraint(String definition) {
      return "ALTER TABLE ONLY %s ADD CONSTRAINT %s %s".formatted(table, name, definition);
    }

    public String attach() {
      return "ALTER INDEX %s ATTACH PARTITION %s".formatted(parent, qualifiedName);
    }
  }

  /**
   * A constraint without an index of its own.
   *
   * @param name not quoted
   * @param index the one that a foreign key refers to
   * @param referenced the OID of that index's table
   * @param callsVolatile whether checking it can have side effects
   */
  public record Constraint(
      int owner,
      Kind kind,
      String target,
      String name,
      String definition,
      boolean valid,
      String index,
      int referenced,
      Portability portability,
      boolean callsVolatile)
      implements Item {
    public enum Kind {
      CHECK,
      DOMAIN,
      FOREIGN_KEY
    }

    public boolean isInheritedCheck() {
      return kind == Kind.CHECK
          && definition.startsWith("CHECK")
          && !definition.matches("(?s).*\\) NO INHERIT[A-Z ]*");
    }

    /** A domain's NOT NULL is listed as a check, in a form that PostgreSQL prints for none. */
    public boolean standsForNotNull() {
      return kind == Kind.DOMAIN && definition.equals("CHECK (VALUE IS DISTINCT FROM NULL)");
    }

    public String subject() {
      return "constraint %s on %s".formatted(name, target);
    }

    public String targetKind() {
      return kind == Kind.DOMAIN ? "DOMAIN" : "TABLE";
    }

    public String add() {
      return "ALTER %s %s ADD CONSTRAINT %s %s"
          .formatted(targetKind(), target, Sql.name(name), definition);
    }

    /**
     * If the source has not validated the constraint, its definition already says {@code NOT
     * VALID}.
     */
    public String addUnchecked() {
      return valid ? add() + " NOT VALID" : add();
    }

    public String validate() {
      return "ALTER %s %s VALIDATE CONSTRAINT %s".formatted(targetKind(), target, Sql.name(name));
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

  /**
   * Anything that is simply run.
   *
   * @param creates the OID of the object that it creates; 0 if there is none
   */
  public record Statement(Stage stage, int owner, int creates, String subject, String sql)
      implements Item {}

  /**
   * What decides where a name or a cast leads. A promotion does not use these.
   *
   * @param id the OID of a cast, an operator, a check or a prerequisite
   * @param arguments those of its function
   * @param body the call of that function, or a check's condition
   * @param path the schemas of the operators {@code =} that it uses
   */
  public record Binding(
      int owner,
      int id,
      Form kind,
      String name,
      String arguments,
      String result,
      String body,
      String options,
      String path)
      implements Item {
    public enum Form {
      /** The owner calls a function or an operator of this name, which is not quoted. */
      USE,
      /** The inputs of the owner, with null for each default. */
      SIGNATURE,
      /** Its options follow the types in {@code CREATE CAST}, with {@code %s} for the function. */
      CAST,
      /** Its options are its volatility. */
      OPERATOR,
      /** It has its domain's name, and its own in the options. */
      CHECK,
      /** Tidemark cannot create it. Its options say what it is. */
      PREREQUISITE
    }
  }

  /** When a statement is run. */
  public enum Stage {
    /** What tables are made from: schemas, roles, extensions, collations, types and sequences. */
    FOUNDATION,
    /** The functions that depend on no table. */
    FUNCTION,
    /** The owners of tables, sequences and types. */
    OWNER,
    /** Views, and the functions that depend on a table. */
    CODE,
    DEFAULT,
    /** Which column a sequence belongs to. */
    OWNED_BY,
    /** Identity columns, with their sequences. */
    IDENTITY,
    /** Triggers, that row security is on, and the stand-ins for restrictive policies. */
    PROTECTION,
    POLICY,
    RULE,
    /** The owners of schemas, views and functions. */
    LATE_OWNER,
    REVOCATION,
    GRANT,
    SECURITY_DEFINER,
    /** What belongs where the rows are: storage options, statistics, comments on indexes. */
    TUNING,
    COMMENT,
    REFRESH,
    /** Never: its text is the schemas of the comparison operators in its owner's expressions. */
    OPERATOR_PATH,
    /** Never: it is only reported. */
    UNSUPPORTED
  }

  /**
   * A column that uses a sequence. It is printed with its table, which may be one of thousands that
   * share the sequence.
   */
  private record SequenceUse(int owner, int sequence, String column, String type) {}

  private record Body(
      Server server,
      List<Author> authors,
      List<Name> names,
      List<Relation> relations,
      List<Index> indexes,
      List<Constraint> constraints,
      List<Sequence> sequences,
      List<SequenceUse> sequenceUses,
      List<Statement> statements) {
    /** Format 5 had the uses in each sequence. */
    List<Sequence> sequencesWithUses() {
      if (sequenceUses == null) {
        return sequences;
      }
      Map<Integer, List<Sequence.Use>> uses =
          sequenceUses.stream()
              .collect(
                  Collectors.groupingBy(
                      SequenceUse::sequence,
                      Collectors.mapping(
                          it -> new Sequence.Use(it.owner(), it.column(), it.type()),
                          Collectors.toList())));
      return sequences.stream()
          .map(
              it ->
                  new Sequence(
                      it.owner(),
                      it.name(),
                      it.start(),
                      it.increment(),
                      it.min(),
                      it.max(),
                      it.cache(),
                      it.cycle(),
                      Stream.concat(
                              Stream.ofNullable(it.uses()).flatMap(List::stream),
                              uses.getOrDefault(it.owner(), List.of()).stream())
                          .distinct()
                          .toList()))
          .toList();
    }
  }

  public static Definitions parse(String json) {
    Body body = Json.read(json, Body.class);
    return new Definitions(
        Stream.<List<? extends Item>>of(
                List.of(body.server()),
                body.authors(),
                body.names(),
                body.relations(),
                body.indexes(),
                body.constraints(),
                body.sequencesWithUses(),
                body.statements())
            .<Item>flatMap(List::stream)
            .toList());
  }

  /** Those are not among the items of {@link #parse}. Format 5 has none. */
  public static List<Binding> bindingsIn(String json) {
    return Streams.stream(Json.read(json, JsonNode.class).path("bindings"))
        .map(each -> Json.read(each.toString(), Binding.class))
        .toList();
  }

  public <T extends Item> List<T> all(Class<T> kind) {
    return items.stream().filter(kind::isInstance).map(kind::cast).toList();
  }
}
