package tidemark.node.io.replica.follow;

import java.util.List;

/**
 * What readers need of one of the source's objects. {@code followed.sql} reads it as JSON. Roles
 * and columns are not quoted, the role {@code public} is everyone, and what is absent is empty.
 *
 * @param object its OID on the source
 * @param name qualified and quoted, without a routine's {@code arguments}
 * @param sql the statement that creates a view, routine or type
 * @param grants those to read, call or use it
 * @param unfiltered the roles to which a table's row security does not apply
 * @param mentions the qualified names in its statement or policies
 * @param literalTypes the types of their constants that are not built in
 * @param obstacle why it cannot be carried
 */
record WantedObject(
    int object,
    Kind kind,
    String name,
    String arguments,
    String owner,
    String sql,
    String language,
    List<Grant> grants,
    List<String> unfiltered,
    List<Policy> policies,
    List<String> mentions,
    List<String> literalTypes,
    String obstacle) {

  enum Kind {
    SCHEMA,
    EXTENSION,
    TYPE,
    TABLE,
    VIEW,
    ROUTINE,
    /**
     * A domain whose constraints are missing. For this and the next two, see {@code doubts.sql}.
     */
    UNCHECKED_DOMAIN,
    /** A type for which the source has a cast or an operator of its own. */
    OVERLOADED_TYPE,
    /** A custom setting of the source's database, for its {@code owner} or for all. */
    SETTING
  }

  record ObjectKey(int object, Kind kind) {}

  record Grant(String role, String column) {}

  /** One that applies to {@code SELECT}. */
  record Policy(boolean permissive, List<String> roles, String condition, boolean readsTables) {}

  ObjectKey key() {
    return new ObjectKey(object, kind);
  }
}
