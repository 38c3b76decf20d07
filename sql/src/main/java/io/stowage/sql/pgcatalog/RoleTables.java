package io.stowage.sql.pgcatalog;

import io.stowage.model.access.BuiltInUsers;
import io.stowage.model.access.DefaultGrant;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.RoleMembership;
import io.stowage.model.schema.ObjectNames;
import io.stowage.sql.pgcatalog.DatabaseListing.ListedSchema;
import io.stowage.sql.pgcatalog.DatabaseListing.ListedUser;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The rows of the catalogs about users, their memberships and their default privileges. */
record RoleTables(PgObjectDirectory objects) {
  /** PostgreSQL's letters for privileges, in its order. */
  private static final String LETTERS = "arwdDXUC";

  /** A row of {@code pg_default_acl}. */
  private record Defaults(
      String creator, DefaultGrant.Kind kind, OptionalLong schema, List<DefaultGrant> grants) {}

  CatalogRows<ListedUser> roles() {
    return CatalogRows.of(objects.users().all().stream())
        .with("oid", user -> objects.users().oidOf(user.name()))
        .with("rolname", ListedUser::name)
        .with("rolsuper", ListedUser::superuser)
        .with("rolinherit", user -> user.roles().inherits())
        .with("rolcanlogin", ListedUser::canLogin)
        .with("rolconnlimit", user -> Math.min(user.maxSessions(), Integer.MAX_VALUE))
        .constant("rolpassword", "********");
  }

  CatalogRows<ListedUser> logins() {
    return CatalogRows.of(objects.users().all().stream().filter(ListedUser::canLogin))
        .with("usename", ListedUser::name)
        .with("usesysid", user -> objects.users().oidOf(user.name()))
        .with("usesuper", ListedUser::superuser)
        .constant("passwd", "********");
  }

  CatalogRows<RoleMembership> members() {
    var users = objects.users();
    return CatalogRows.of(users.all().stream().flatMap(user -> user.roles().memberships().stream()))
        .with("roleid", membership -> users.oidOf(membership.role()))
        .with("member", membership -> users.oidOf(membership.member()))
        .constant("grantor", PgObjectDirectory.ADMIN_OID)
        .with("admin_option", RoleMembership::admin)
        .with(
            "inherit_option",
            membership -> users.named(membership.member()).map(user -> user.roles().inherits()))
        .constant("set_option", true);
  }

  CatalogRows<?> defaultPrivileges() {
    return CatalogRows.of(
            objects.users().all().stream()
                .flatMap(RoleTables::defaultsOf)
                .filter(row -> row.schema().isEmpty() || schemaOf(row).isPresent()))
        .with("defaclrole", row -> objects.users().oidOf(row.creator()))
        .with("defaclnamespace", row -> schemaOf(row).map(objects.schemas()::oidOf).orElse(0L))
        .with(
            "defaclobjtype",
            row ->
                switch (row.kind()) {
                  case TABLES -> "r";
                  case FUNCTIONS -> "f";
                  case SCHEMAS -> "n";
                })
        .with("defaclacl", this::accessControlList);
  }

  /** As in PostgreSQL, what is as for a new user has no row. */
  private static Stream<Defaults> defaultsOf(ListedUser user) {
    Stream<DefaultGrant> places =
        Stream.concat(user.defaults().stream(), Stream.of(DefaultGrant.EXECUTE_TO_PUBLIC));
    return places
        .map(
            place ->
                new Defaults(
                    user.name(),
                    place.kind(),
                    place.schema(),
                    user.defaults().stream()
                        .filter(
                            it -> it.kind() == place.kind() && it.schema().equals(place.schema()))
                        .toList()))
        .distinct()
        .filter(row -> !row.grants().equals(List.of(DefaultGrant.EXECUTE_TO_PUBLIC)));
  }

  /** Of the schemas without an id, only public can have default privileges. */
  private Optional<String> schemaOf(Defaults row) {
    return objects.schemas().all().stream()
        .filter(schema -> row.schema().equals(OptionalLong.of(schema.id())))
        .map(ListedSchema::name)
        .filter(name -> !ObjectNames.isReserved(name))
        .findAny();
  }

  /** The list for all schemas has the creator's own rights too. Those of one are added to it. */
  private List<String> accessControlList(Defaults row) {
    Stream<DefaultGrant> own =
        row.kind().privileges().stream()
            .filter(_ -> row.schema().isEmpty())
            .map(privilege -> new DefaultGrant(row.kind(), row.schema(), row.creator(), privilege));
    Map<String, String> letters =
        Stream.concat(own, row.grants().stream())
            .distinct()
            .sorted(
                Comparator.comparingLong((DefaultGrant it) -> objects.users().oidOf(it.grantee()))
                    .thenComparingInt(grant -> LETTERS.indexOf(letterOf(grant))))
            .collect(
                Collectors.toMap(
                    DefaultGrant::grantee,
                    RoleTables::letterOf,
                    String::concat,
                    LinkedHashMap::new));
    return letters.entrySet().stream()
        .map(
            each ->
                "%s=%s/%s"
                    .formatted(
                        each.getKey().equals(BuiltInUsers.PUBLIC)
                            ? ""
                            : PgQuoting.name(each.getKey()),
                        each.getValue(),
                        PgQuoting.name(row.creator())))
        .toList();
  }

  private static String letterOf(DefaultGrant grant) {
    if (grant.kind() == DefaultGrant.Kind.SCHEMAS) {
      return grant.privilege() == Privilege.USAGE ? "U" : "C";
    }
    return grant.kind() == DefaultGrant.Kind.FUNCTIONS
        ? "X"
        : CatalogPrivileges.letterOf(grant.privilege().name());
  }
}
