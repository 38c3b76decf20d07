package io.stowage.sql.lexer;

import java.util.List;

/** The one name under which a table is known, however it was qualified. */
public final class CanonicalTableName {
  private CanonicalTableName() {}

  /** {@code public.t} is {@code t}; {@code system.jobs} keeps its dot. */
  public static String of(List<String> parts) {
    boolean inPublic = parts.size() == 2 && parts.getFirst().equals("public");
    return inPublic ? parts.getLast() : String.join(".", parts);
  }
}
