package io.stowage.coordinator.session;

import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.sql.pgcatalog.DatabaseListing;
import io.stowage.sql.pgcatalog.ListedRelation;
import java.util.stream.Stream;

/** Foresees whether a DROP USER would succeed once its transaction's changes are published. */
final class UserDropCheck {
  private UserDropCheck() {}

  /**
   * If this is false, the catalog refuses the statement or does nothing. It throws for what only
   * the transaction can know: that the user still owns something.
   */
  static boolean passes(DatabaseListing listing, String actor, String dropped) {
    if (dropped.equals(actor)
        || dropped.equals(BuiltInUsers.ADMIN)
        || listing.users().stream().noneMatch(user -> user.name().equals(dropped))
        || listing.users().stream()
            .noneMatch(user -> user.name().equals(actor) && user.superuser())) {
      return false;
    }
    Stream.concat(
            listing.relations().stream()
                .filter(relation -> relation.owner().equals(dropped))
                .map(ListedRelation::qualifiedName),
            listing.schemas().stream()
                .filter(schema -> schema.owner().equals(dropped))
                .map(DatabaseListing.ListedSchema::name)
                .filter(name -> !goesWith(dropped, name, listing)))
        .findFirst()
        .ifPresent(
            owned -> {
              throw new StowageException(
                  SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                  "user \"%s\" still owns \"%s\"; drop it, or give it away with ALTER ... OWNER TO"
                      .formatted(dropped, owned));
            });
    return true;
  }

  private static boolean goesWith(String user, String schema, DatabaseListing listing) {
    return schema.equals(user)
        && listing.users().stream()
            .anyMatch(each -> each.name().equals(user) && each.hasOwnSchema())
        && listing.relations().stream().noneMatch(member -> member.schema().equals(schema));
  }
}
