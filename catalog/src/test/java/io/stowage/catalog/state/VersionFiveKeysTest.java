package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.HeldFailure;
import io.stowage.catalog.job.JobState;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.KeptReplies;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The commands about keys that only stored logs have keep the effects that they had. */
class VersionFiveKeysTest {
  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver driver = new CatalogTestDriver(catalog, 3);

  @Test
  void twoSendingsRaceAndTheOneThatIsOvertakenStaysOpenWithoutItsWrites() {
    long first = beginAndWrite("first");
    long second = beginAndWrite("second");
    assertThat(catalog.call(new JobCatalogCommand.WatchKey(second, UserIdentity.ADMIN, "k")))
        .isTrue();

    assertThat(commit(first, "COMMIT")).isInstanceOf(SubmitReply.Recorded.class);
    assertThat(commit(second, "COMMIT")).isInstanceOf(SubmitReply.Repeated.class);
    var rest =
        new JobCatalogCommand.RunSchemaCommand(
            driver.submission("COMMIT", Optional.empty()), new SchemaCommand.CommitTransaction());
    assertThat(((SubmitReply.Recorded) catalog.call(rest)).job().state()).isEqualTo(JobState.DONE);
    assertThat(catalog.allTables().map(summary -> summary.table().name())).containsExactly("first");
  }

  @Test
  void otherWorkUnderAUsedKeyIsRejectedAndItsTransactionStaysOpen() {
    commit(beginAndWrite("first"), "COMMIT");
    long second = beginAndWrite("second");
    assertThatThrownBy(() -> commit(second, "other")).hasMessageContaining("another job");
    assertThat(catalog.call(new JobCatalogCommand.HoldFailure(second, Optional.empty()))).isTrue();
  }

  @Test
  void aHeldFailureBecomesTheOutcomeWhenAnotherSendingCommits() {
    long first = beginAndWrite("first");
    long second = beginAndWrite("second");
    var held = new HeldFailure(submission(0, "COMMIT"), CatalogTestDriver.FAILURE);
    catalog.call(new JobCatalogCommand.HoldFailure(second, Optional.of(held)));
    assertThat(((SubmitReply.Repeated) commit(first, "COMMIT")).job().failure())
        .contains(CatalogTestDriver.FAILURE);
  }

  private long beginAndWrite(String table) {
    long transaction = catalog.call(new WorkspaceCommand.OpenWorkspace(table, driver.coordinator));
    driver.scope = Optional.of(new SessionScope(0, transaction));
    driver.write(table, w(0), w(1), w(2));
    return transaction;
  }

  private SubmitReply commit(long transaction, String statement) {
    return catalog.call(
        new JobCatalogCommand.RunSchemaCommand(
            submission(transaction, statement), new SchemaCommand.CommitTransaction()));
  }

  private JobSubmission submission(long transaction, String statement) {
    var old =
        new SubmissionFingerprint(
            statement,
            Optional.empty(),
            Optional.of(""),
            0,
            0,
            Map.of(),
            KeptReplies.NONE,
            false,
            Optional.empty(),
            List.of(),
            0,
            false);
    return new JobSubmission(
        UUID.randomUUID().toString(),
        driver.coordinator,
        Optional.of("k"),
        old,
        "admin",
        0,
        statement,
        List.of(),
        false,
        Map.of(),
        Optional.empty(),
        Optional.of(new SessionScope(0, transaction)));
  }
}
