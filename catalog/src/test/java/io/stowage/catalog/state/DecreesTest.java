package io.stowage.catalog.state;

import static io.stowage.catalog.client.Scenario.w;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.access.User;
import io.stowage.catalog.client.Scenario;
import io.stowage.catalog.job.Change;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.reply.Admission;
import io.stowage.catalog.reply.Publication;
import io.stowage.catalog.request.JobCommand;
import io.stowage.catalog.request.Query;
import io.stowage.model.access.Decree;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.Verifier;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The checked catalog also sends each of these twice, and to a replica loaded from a snapshot. */
class DecreesTest {
  private static final Optional<Verifier> PASSWORD = Optional.of(new Verifier(1, "a", "b", "c"));
  private static final Decree.Privileges READING =
      new Decree.Privileges(List.of(Privilege.SELECT), List.of("t"), List.of("eve"));

  private final CheckedCatalog catalog = new CheckedCatalog();
  private final Scenario s = new Scenario(catalog, 2);

  @BeforeEach
  void start() {
    s.write("t", w(0), w(1));
    enact(new Decree.CreateUser("eve", PASSWORD, false, List.of()));
  }

  @Test
  void aLateCopyOfAGrantDoesNotUndoARevoke() {
    JobCommand.Enact grant = enact(new Decree.GrantPrivileges(READING));
    enact(new Decree.RevokePrivileges(READING));
    catalog.call(grant);
    assertThat(catalog.call(new Query.ListGrants())).isEmpty();
  }

  @Test
  void usersOwnersAndGrantsSurviveARestore() {
    s.write("u", w(0), w(1));
    s.write("secret", w(0), w(1));
    enact(new Decree.GrantPrivileges(READING));
    enact(new Decree.SetOwner("u", "eve"));
    enact(new Decree.AlterUser("eve", false, Optional.empty(), Optional.of(false), List.of()));
    catalog.state = new CatalogState(catalog.state.image().restoredAt(catalog.now));

    assertThat(catalog.call(new Query.ReadUser("eve")).flatMap(User::password)).isEqualTo(PASSWORD);
    assertThat(
            catalog
                .call(
                    new Query.ReadSight(
                        catalog.call(new Query.ReadUser("eve")).orElseThrow().principal()))
                .tables())
        .contains(Set.of("t", "u"));
  }

  @Test
  void aCancelledJobCannotCommit() {
    Scenario.Running job = s.start("t");
    enact(new Decree.CancelJob(job.job()));
    assertThat(s.commit(job, new Change.Drop())).isInstanceOf(Publication.Fenced.class);
  }

  private JobCommand.Enact enact(Decree decree) {
    var command = new JobCommand.Enact(s.submission("decree", Optional.empty()), decree);
    assertThat(((Admission.Recorded) catalog.call(command)).job().state()).isEqualTo(JobState.DONE);
    return command;
  }
}
