package io.stowage.coordinator.session;

import io.stowage.model.error.StowageException;
import io.stowage.model.table.SqlIdentifiers;
import io.stowage.sql.lexer.SqlToken;
import io.stowage.sql.lexer.TokenCursor;
import io.stowage.sql.pgcatalog.DatabaseListing;
import io.stowage.sql.pgcatalog.ListedRelation;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Limits the names in a client's text, since the catalog and sessions keep names in many places.
 * PostgreSQL cuts them at 63 bytes. An object may have a longer name from an earlier release, and
 * can still be called by it.
 */
final class NameLengthLimit {
  private NameLengthLimit() {}

  static Set<String> longNamesIn(TokenCursor text) {
    return text.all()
        .filter(
            token ->
                token.kind() == SqlToken.Kind.WORD || token.kind() == SqlToken.Kind.QUOTED_NAME)
        .map(SqlToken::value)
        .filter(name -> name.length() > SqlIdentifiers.LONGEST_NAME)
        .collect(Collectors.toSet());
  }

  /** The error for a name that nothing in the listing has, if there is one. */
  static Optional<StowageException> refusalOf(Set<String> longNames, DatabaseListing listing) {
    Set<String> unknown = new TreeSet<>(longNames);
    listing.schemas().forEach(schema -> unknown.remove(schema.name()));
    for (ListedRelation relation : listing.relations()) {
      unknown.remove(relation.name());
      relation.columns().forEach(column -> unknown.remove(column.name()));
    }
    return unknown.stream().findFirst().map(SqlIdentifiers::tooLong);
  }
}
