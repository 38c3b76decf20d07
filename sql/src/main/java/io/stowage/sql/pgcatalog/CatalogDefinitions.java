package io.stowage.sql.pgcatalog;

import com.google.common.io.Resources;
import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.schema.ObjectIds;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.pgtype.PgType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The columns of the relations of pg_catalog and information_schema, from {@code relations.sql}.
 */
final class CatalogDefinitions {
  static final String PG_CATALOG = "pg_catalog";
  static final String INFORMATION_SCHEMA = "information_schema";

  private static final Map<String, ListedRelation> BY_NAME = read();

  private CatalogDefinitions() {}

  static Collection<ListedRelation> all() {
    return BY_NAME.values();
  }

  /** As in PostgreSQL, pg_catalog comes first in every search path. */
  static Optional<ListedRelation> find(List<String> name) {
    String schema = name.size() == 1 ? PG_CATALOG : name.get(name.size() - 2);
    boolean isHere =
        name.size() < 3 || (name.size() == 3 && name.getFirst().equals(ObjectNames.DATABASE));
    return Optional.ofNullable(BY_NAME.get(schema + "." + name.getLast())).filter(_ -> isHere);
  }

  private static Map<String, ListedRelation> read() {
    Map<String, ListedRelation> relations = new HashMap<>();
    TokenCursor tokens = TokenCursor.of(text());
    while (tokens.accept("create", "table")) {
      String schema = tokens.name().value();
      tokens.expect(".");
      ListedRelation relation =
          new ListedRelation(
              ObjectIds.NONE,
              schema,
              tokens.name().value(),
              BuiltInUsers.ADMIN,
              tokens.list(
                  () ->
                      new ListedRelation.ListedColumn(
                          tokens.name().value(), PgType.parse(tokens), false, Optional.empty())),
              ListedRelation.Computed.BUILT_IN,
              Map.of());
      tokens.expect(";");
      relations.put(relation.qualifiedName(), relation);
    }
    tokens.expectEnd();
    return Map.copyOf(relations);
  }

  private static String text() {
    try {
      return Resources.toString(
          Resources.getResource(CatalogDefinitions.class, "relations.sql"), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
