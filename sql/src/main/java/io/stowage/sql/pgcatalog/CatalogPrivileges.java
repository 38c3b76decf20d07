package io.stowage.sql.pgcatalog;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.stowage.model.access.Privilege;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.pgcatalog.DatabaseListing.ListedGrant;
import io.stowage.sql.pgcatalog.DatabaseListing.ListedSchema;
import io.stowage.sql.pgcatalog.DatabaseListing.ListedUser;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reports who holds which privilege. It enforces nothing: the catalog does that. */
final class CatalogPrivileges {
  /** What an owner may do with a table, with PostgreSQL's letters for it. */
  private static final Map<String, String> LETTERS =
      ImmutableMap.of("INSERT", "a", "SELECT", "r", "UPDATE", "w", "DELETE", "d", "TRUNCATE", "D");

  private static final String PUBLIC = "public";

  private final Map<Optional<String>, List<ListedGrant>> byObject;

  /** A privilege on a relation, by a grant or by ownership. */
  record Holding(ListedRelation relation, String grantee, String privilege) {
    boolean isPublic() {
      return grantee.equals(PUBLIC);
    }

    boolean isOwners() {
      return grantee.equals(relation.owner());
    }
  }

  CatalogPrivileges(List<ListedGrant> grants) {
    byObject = grants.stream().collect(Collectors.groupingBy(ListedGrant::object));
  }

  Stream<Holding> on(ListedRelation relation) {
    if (relation.contents().equals(ListedRelation.Computed.BUILT_IN)) {
      return Stream.of(new Holding(relation, PUBLIC, "SELECT"));
    }
    return Stream.concat(
            LETTERS.keySet().stream().map(each -> new Holding(relation, relation.owner(), each)),
            Stream.concat(
                    grantsOn(Optional.of(relation.qualifiedName())),
                    grantsOn(Optional.empty())
                        .filter(_ -> relation.schema().equals(ObjectNames.PUBLIC_SCHEMA)))
                .map(grant -> new Holding(relation, grant.grantee(), grant.privilege())))
        .distinct();
  }

  /** Whether the user has any of the privileges in a list such as {@code select, insert}. */
  boolean has(ListedUser user, ListedRelation relation, String privileges) {
    return user.superuser()
        || on(relation)
            .anyMatch(held -> covers(held.grantee(), user) && names(privileges, held.privilege()));
  }

  /**
   * Everybody may use the built-in schemas, and create tables in {@code public} until a REVOKE
   * leaves only a grant of USAGE on it.
   */
  boolean has(ListedUser user, ListedSchema schema, String privileges) {
    return user.superuser()
        || (ObjectNames.isReserved(schema.name()) && names(privileges, "USAGE"))
        || covers(schema.owner(), user)
        || (schema.name().equals(ObjectNames.PUBLIC_SCHEMA) && isOpen(Privilege.PUBLIC_SCHEMA))
        || grantsOn(Optional.of(schema.name() + "."))
            .anyMatch(
                grant -> covers(grant.grantee(), user) && names(privileges, grant.privilege()));
  }

  boolean mayExecute(ListedUser user, ListedFunction function) {
    return user.superuser()
        || covers(function.owner(), user)
        || grantsOn(
                Optional.of(function.schema() + "." + function.name() + ObjectNames.FUNCTION_MARK))
            .anyMatch(grant -> covers(grant.grantee(), user));
  }

  /** Everybody may connect, and create temporary tables. */
  boolean hasOnDatabase(ListedUser user, String privileges) {
    return user.superuser()
        || Stream.of("CONNECT", "TEMP", "TEMPORARY").anyMatch(any -> names(privileges, any))
        || isOpen(Privilege.DATABASE)
        || grantsOn(Optional.of(Privilege.DATABASE))
            .anyMatch(
                grant -> covers(grant.grantee(), user) && names(privileges, grant.privilege()));
  }

  static String letterOf(String privilege) {
    return LETTERS.getOrDefault(privilege, "");
  }

  /** What {@code pg_has_role} says of a list such as {@code member, usage}. */
  static boolean hasRole(ListedUser user, String role, String privileges) {
    boolean asksAdmin = privileges.toLowerCase(Locale.ROOT).contains(" option");
    return user.superuser()
        || (asksAdmin && user.roles().administers(role))
        || ((names(privileges, "MEMBER") || names(privileges, "SET"))
            && user.roles().all().contains(role))
        || (names(privileges, "USAGE") && user.roles().inherited().contains(role));
  }

  private boolean isOpen(String object) {
    return grantsOn(Optional.of(object)).noneMatch(grant -> grant.privilege().equals("USAGE"));
  }

  /**
   * The list in {@code pg_class.relacl}, such as {@code {ann=arwdD/ann,bob=r/ann}}, if anything is
   * granted.
   */
  Optional<List<String>> accessControlList(ListedRelation relation) {
    Map<String, Set<String>> byGrantee = new LinkedHashMap<>();
    on(relation)
        .forEach(
            held ->
                byGrantee
                    .computeIfAbsent(
                        held.isPublic() ? "" : PgQuoting.name(held.grantee()), _ -> new HashSet<>())
                    .add(held.privilege()));
    List<String> items = new ArrayList<>();
    byGrantee.forEach(
        (grantee, held) ->
            items.add(
                LETTERS.keySet().stream()
                    .filter(held::contains)
                    .map(LETTERS::get)
                    .collect(
                        Collectors.joining(
                            "", grantee + "=", "/" + PgQuoting.name(relation.owner())))));
    return Optional.of(items).filter(_ -> !on(relation).allMatch(Holding::isOwners));
  }

  private Stream<ListedGrant> grantsOn(Optional<String> object) {
    return byObject.getOrDefault(object, List.of()).stream();
  }

  private static boolean covers(String grantee, ListedUser user) {
    return user.roles().inherited().contains(grantee) || grantee.equals(PUBLIC);
  }

  private static boolean names(String list, String privilege) {
    return Splitter.on(',').trimResults().splitToStream(list).anyMatch(privilege::equalsIgnoreCase);
  }
}
