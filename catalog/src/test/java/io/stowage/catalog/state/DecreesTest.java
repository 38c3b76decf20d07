package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.GrantedLocation;
import io.stowage.catalog.access.UsableLocation;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.ScramVerifier;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.external.Location;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The checked catalog also sends each of these twice, and to a replica loaded from a snapshot. */
class DecreesTest {
  private static final Optional<ScramVerifier> PASSWORD =
      Optional.of(new ScramVerifier(1, "a", "b", "c"));
  private static final AccessCommand.Privileges READING =
      new AccessCommand.Privileges(List.of(Privilege.SELECT), List.of("t"), List.of("eve"));

  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver s = new CatalogTestDriver(catalog, 2);

  @BeforeEach
  void start() {
    s.write("t", w(0), w(1));
    enact(new AccessCommand.CreateUser("eve", PASSWORD, false, List.of()));
  }

  @Test
  void aLateCopyOfAGrantDoesNotUndoARevoke() {
    JobCatalogCommand.RunAccessCommand grant = enact(new AccessCommand.GrantPrivileges(READING));
    enact(new AccessCommand.RevokePrivileges(READING));
    catalog.call(grant);
    assertThat(catalog.call(new CatalogQuery.ListGrants()))
        .noneMatch(each -> each.table().equals("t"));
  }

  @Test
  void locationsAndTheirGrantsSurviveARestore() {
    Location lake = new Location("lake", "s3://b", Map.of(Location.SECRET_ACCESS_KEY, "secret"));
    enact(new AccessCommand.CreateLocation(lake, false));
    enact(
        new AccessCommand.ChangeLocationGrants(
            "lake", List.of(Privilege.SELECT), List.of("eve"), false));
    catalog.state = new CatalogState(catalog.state.image().restoredAt(catalog.now));
    UserIdentity eve = catalog.call(new CatalogQuery.ReadUser("eve")).orElseThrow().principal();
    assertThat(catalog.call(new CatalogQuery.ListLocations(eve)))
        .containsExactly(
            new UsableLocation(new GrantedLocation(lake, List.of("eve"), List.of()), true, false));
  }

  @Test
  void usersOwnersAndGrantsSurviveARestore() {
    s.write("u", w(0), w(1));
    s.write("secret", w(0), w(1));
    enact(new AccessCommand.GrantPrivileges(READING));
    enact(new AccessCommand.SetOwner("u", "eve"));
    enact(
        new AccessCommand.AlterUser("eve", false, Optional.empty(), Optional.of(false), List.of()));
    catalog.state = new CatalogState(catalog.state.image().restoredAt(catalog.now));

    assertThat(catalog.call(new CatalogQuery.ReadUser("eve")).flatMap(CatalogUser::password))
        .isEqualTo(PASSWORD);
    assertThat(
            catalog
                .call(
                    new CatalogQuery.ReadVisibility(
                        catalog.call(new CatalogQuery.ReadUser("eve")).orElseThrow().principal()))
                .tables())
        .contains(Set.of("t", "u", "eve.", Privilege.PUBLIC_SCHEMA, Privilege.DATABASE));
  }

  @Test
  void aCancelledJobCannotCommit() {
    CatalogTestDriver.RunningJob job = s.start("t");
    enact(new AccessCommand.CancelJob(job.job()));
    assertThat(s.commit(job, new TableChange.Drop())).isInstanceOf(CommitReply.Fenced.class);
  }

  private JobCatalogCommand.RunAccessCommand enact(AccessCommand accessCommand) {
    var command =
        new JobCatalogCommand.RunAccessCommand(
            s.submission("decree", Optional.empty()), accessCommand);
    assertThat(((SubmitReply.Recorded) catalog.call(command)).job().state())
        .isEqualTo(JobState.DONE);
    return command;
  }
}
