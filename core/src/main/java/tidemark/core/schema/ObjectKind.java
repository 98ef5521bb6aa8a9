package tidemark.core.schema;

import java.util.EnumSet;
import java.util.Set;

/**
 * A kind of object that a value can refer to by OID and print by name, as {@code regclass} does.
 * The WAL is decoded as text, so the replica has the name, which renaming or dropping the object
 * makes stale without any change to the row.
 */
public enum ObjectKind {
  RELATION,
  TYPE,
  FUNCTION,
  OPERATOR,
  COLLATION,
  TEXT_SEARCH,
  SCHEMA;

  /**
   * A regular expression, for Java and PostgreSQL alike, that finds the name of a temporary object
   * or a TOAST table. Those come and go without an event trigger.
   */
  public static final String UNREPORTED_NAME =
      "(^|[^a-z0-9_])pg_(temp_[0-9]+|toast|toast_temp_[0-9]+)[.]";

  /** From here on, the built-in types are nearly all row types of system catalogs and views. */
  private static final int FIRST_SYSTEM_ROW_TYPE = 10000;

  /** The kinds whose names a value of this type can print. */
  public static Set<ObjectKind> printedBy(int type, NestedTypes types) {
    Set<ObjectKind> kinds = EnumSet.noneOf(ObjectKind.class);
    for (int builtIn : types.builtInsOf(type)) {
      kinds.addAll(printedByBuiltIn(builtIn));
    }
    return kinds;
  }

  /** Whether a value of this type holds one of the OID alias types. */
  public static boolean canNameAnObject(int type, NestedTypes types) {
    return types.builtInsOf(type).stream()
        .anyMatch(builtIn -> !mayBeSystemRow(builtIn) && !printedByBuiltIn(builtIn).isEmpty());
  }

  /** The kinds whose names some column of the table can print, or that a generated column names. */
  public static Set<ObjectKind> printedBy(Table table, NestedTypes types) {
    Set<ObjectKind> kinds = EnumSet.noneOf(ObjectKind.class);
    table.allColumns().forEach(column -> kinds.addAll(printedBy(column.typeOid(), types)));
    if (table.computed().stream().anyMatch(column -> column.expression().contains("::regconfig"))) {
      kinds.add(TEXT_SEARCH);
    }
    return kinds;
  }

  /**
   * Whether a built-in type that the replica keeps as text can print the name of a role or a
   * database. Those fire no event trigger, so nothing could vouch for such a value.
   */
  public static boolean printsRoleOrDatabase(int type) {
    return switch (type) {
      case 4096, 4097, 1033, 1034, 6490, 6491 -> true; // regrole, aclitem, regdatabase
      default -> mayBeSystemRow(type);
    };
  }

  private static boolean mayBeSystemRow(int type) {
    return switch (type) {
      case 71, 210, 75, 270, 81, 272, 83, 273, 1248, 6101 -> true;
      default -> type >= FIRST_SYSTEM_ROW_TYPE && TypeOid.isBuiltIn(type);
    };
  }

  /** Each type is followed by its array. */
  private static Set<ObjectKind> printedByBuiltIn(int type) {
    return switch (type) {
      case 2205, 2210 -> Set.of(RELATION); // regclass
      case 2206, 2211 -> Set.of(TYPE); // regtype
      case 24, 1008 -> Set.of(FUNCTION); // regproc
      case 2202, 2207 -> Set.of(FUNCTION, TYPE); // regprocedure
      case 2203, 2208 -> Set.of(OPERATOR); // regoper
      case 2204, 2209 -> Set.of(OPERATOR, TYPE); // regoperator
      case 4191, 4192 -> Set.of(COLLATION); // regcollation
      case 3734, 3735, 3769, 3770 -> Set.of(TEXT_SEARCH); // regconfig, regdictionary
      case 4089, 4090 -> Set.of(SCHEMA); // regnamespace
      // The row types of system catalogs have fields of regproc.
      default -> mayBeSystemRow(type) ? Set.of(FUNCTION) : Set.of();
    };
  }
}
