package io.stowage.catalog.audit;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.stowage.catalog.auditrecord.AuditRecord.Access;
import io.stowage.catalog.auditrecord.AuditRecord.Action;
import io.stowage.catalog.job.TableChange;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.DirectoryUser;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.RoleMembership;
import io.stowage.model.external.Location;
import io.stowage.model.limit.UserLimit;
import io.stowage.model.schema.SchemaCommand;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says what a command does. It goes by the command, since the recorded text may be cut short before
 * it says anything.
 */
final class AuditDetails {
  private static final int NAMES_PER_ROW = 20;

  private AuditDetails() {}

  static String of(TableChange change) {
    return switch (change) {
      case TableChange.Create _ -> "create";
      case TableChange.Replace _ -> "replace";
      case TableChange.Append _ -> "append";
      case TableChange.ChangeRows _ -> change.isPatch() ? "replace" : "change rows";
      case TableChange.Truncate _ -> "truncate";
      case TableChange.Drop _ -> "drop";
      case TableChange.AlterFields _, TableChange.ConvertFields _ -> "alter";
      case TableChange.Rewrite _,
          TableChange.Compact _,
          TableChange.BuildLayout _,
          TableChange.ExtendLayout _,
          TableChange.DropLayout _ ->
          "layout";
    };
  }

  static String of(SchemaCommand command) {
    return switch (command) {
      case SchemaCommand.CreateSchema create ->
          "create" + create.owner().map(" for "::concat).orElse("");
      case SchemaCommand.CreateView _ -> "define";
      case SchemaCommand.DropObjects _ -> "drop";
      case SchemaCommand.RenameObject rename ->
          "rename %s to %s".formatted(rename.name(), rename.newName());
      case SchemaCommand.SetComment _ -> "comment";
      case SchemaCommand.CommitTransaction _ -> "commit";
      case SchemaCommand.CloneTable _ -> "clone";
      case SchemaCommand.RestoreTable _ -> "restore";
      case SchemaCommand.UndropTable _ -> "undrop";
      case SchemaCommand.SetRetention _ -> "retention";
      case SchemaCommand.PurgeTables _, SchemaCommand.PurgeDropped _ -> "purge";
    };
  }

  /** One access for each table, role, pool or location whose rights it changes. */
  static List<Access> of(AccessCommand command) {
    return switch (command) {
      case AccessCommand.CreateUser create ->
          Stream.concat(
                  row(
                      create.name(),
                      "create role"
                          + (create.superuser() ? " superuser" : "")
                          + (create.password().isPresent() ? " password" : "")
                          + (create.noLogin() ? " nologin" : "")
                          + (create.noInherit() ? " noinherit" : "")
                          + (create.ldap() ? " ldap" : "")
                          + limits(create.limits()))
                      .stream(),
                  of(new AccessCommand.ChangeMemberships(create.memberships(), false)).stream())
              .toList();
      case AccessCommand.ReplaceUser(AccessCommand.CreateUser successor) ->
          Stream.concat(row(successor.name(), "drop role").stream(), of(successor).stream())
              .toList();
      case AccessCommand.AlterUser alter ->
          row(
              alter.name(),
              "alter role"
                  + attribute("superuser", alter.superuser())
                  + (alter.setsPassword() ? " password" : "")
                  + attribute("login", alter.noLogin().map(no -> !no))
                  + attribute("inherit", alter.noInherit().map(no -> !no))
                  + attribute("ldap", alter.ldap())
                  + limits(alter.limits()));
      case AccessCommand.DropUser drop -> row(drop.name(), "drop role");
      case AccessCommand.AdmitUser(DirectoryUser user) ->
          row(user.name(), "the directory gives the roles " + user.roles());
      case AccessCommand.ChangeMemberships(List<RoleMembership> memberships, boolean revoke) ->
          memberships.stream()
              .flatMap(
                  each ->
                      grants(
                          List.of(each.role()),
                          each.admin() ? "admin option" : "membership",
                          List.of(each.member()),
                          revoke)
                          .stream())
              .toList();
      case AccessCommand.ChangeDefaultPrivileges change ->
          grants(
              change.schemas().isEmpty() ? List.of("") : change.schemas(),
              "default %s on %s%s"
                  .formatted(
                      words(change.kinds()),
                      words(List.of(change.objectKind())),
                      change.creators().isEmpty() ? "" : " of " + abridged(change.creators())),
              change.grantees(),
              change.revoke());
      case AccessCommand.GrantPrivileges(AccessCommand.Privileges granted) ->
          grants(granted, false);
      case AccessCommand.RevokePrivileges(AccessCommand.Privileges revoked) ->
          grants(revoked, true);
      case AccessCommand.SetOwner(String table, String owner) -> row(table, "owner to " + owner);
      case AccessCommand.ChangeLocationGrants change ->
          grants(
              List.of(change.location()),
              words(change.kinds()) + " on location",
              change.grantees(),
              change.revoke());
      case AccessCommand.CreateLocation(Location location, boolean _) ->
          row(location.name(), "create location " + location.url());
      case AccessCommand.DropLocation drop -> row(drop.name(), "drop location");
      case AccessCommand.CreatePool create -> row(create.pool().name(), "create pool");
      case AccessCommand.AlterPool alter -> row(alter.name(), "alter pool");
      case AccessCommand.DropPool drop -> row(drop.name(), "drop pool");
      case AccessCommand.AssignPool(String user, String pool) -> row(user, "pool " + pool);
      case AccessCommand.SetAuditRetention(OptionalLong millis) ->
          row(
              Privilege.AUDIT,
              "retention %d days"
                  .formatted(
                      Duration.ofMillis(millis.orElse(AuditLog.DEFAULT_RETENTION.toMillis()))
                          .toDays()));
      case AccessCommand.CancelJob _ -> List.of();
    };
  }

  private static List<Access> grants(AccessCommand.Privileges privileges, boolean revoke) {
    return grants(
        privileges.tables().isEmpty() ? List.of(Privilege.PUBLIC_SCHEMA) : privileges.tables(),
        words(privileges.kinds()) + (privileges.tables().isEmpty() ? " on all tables" : ""),
        privileges.grantees(),
        revoke);
  }

  private static List<Access> grants(
      List<String> objects, String what, List<String> grantees, boolean revoke) {
    List<String> details =
        Lists.partition(grantees, NAMES_PER_ROW).stream()
            .map(
                some ->
                    (revoke ? "revoke %s from %s" : "grant %s to %s")
                        .formatted(what, String.join(", ", some)))
            .toList();
    return objects.stream()
        .flatMap(object -> details.stream().map(it -> new Access(Action.RIGHTS, object, it)))
        .toList();
  }

  private static List<Access> row(String object, String detail) {
    return List.of(new Access(Action.RIGHTS, object, detail));
  }

  private static String attribute(String name, Optional<Boolean> value) {
    return value.map(on -> (on ? " " : " no") + name).orElse("");
  }

  private static String limits(List<UserLimit.Setting> limits) {
    return limits.stream().map(it -> " " + it.limit().sqlName()).collect(Collectors.joining());
  }

  private static String abridged(List<String> names) {
    return String.join(", ", Iterables.limit(names, NAMES_PER_ROW))
        + (names.size() > NAMES_PER_ROW ? " and others" : "");
  }

  private static String words(List<? extends Enum<?>> constants) {
    return constants.stream()
        .map(constant -> constant.name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(", "));
  }
}
