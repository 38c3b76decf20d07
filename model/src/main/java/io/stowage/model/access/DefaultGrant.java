package io.stowage.model.access;

import java.util.List;
import java.util.OptionalLong;

/**
 * A privilege that each new object of one creator starts with.
 *
 * @param schema the id of the only schema in which it applies
 */
public record DefaultGrant(Kind kind, OptionalLong schema, String grantee, Privilege privilege) {
  /** What everybody has on a new function, until its creator revokes that. */
  public static final DefaultGrant EXECUTE_TO_PUBLIC =
      new DefaultGrant(Kind.FUNCTIONS, OptionalLong.empty(), BuiltInUsers.PUBLIC, Privilege.SELECT);

  /** Views count as tables. EXECUTE on a function is held as SELECT. */
  public enum Kind {
    TABLES,
    FUNCTIONS,
    SCHEMAS;

    public List<Privilege> privileges() {
      return switch (this) {
        case TABLES -> Privilege.ON_TABLE;
        case FUNCTIONS -> List.of(Privilege.SELECT);
        case SCHEMAS -> Privilege.ON_SCHEMA;
      };
    }
  }
}
