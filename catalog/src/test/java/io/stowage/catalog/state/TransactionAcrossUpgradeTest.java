package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.JobFailure;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.WorkspaceCommand;
import io.stowage.model.error.SqlState;
import io.stowage.model.schema.ObjectKind;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.schema.SessionScope;
import io.stowage.model.table.View;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A transaction writes a table, the upgrade is finalized, and another session makes a view of it.
 */
class TransactionAcrossUpgradeTest {
  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private CatalogTestDriver driver;

  @BeforeEach
  void beginAtTheOldVersion() {
    catalog.call(
        new MembershipCatalogCommand.RegisterCoordinator(
            "c0", NodeAddress.loopback(1), "m", "founder", new SoftwareRelease("old", 3, 4)));
    driver = new CatalogTestDriver(catalog, 2, new SoftwareRelease("next", 4, 5));
    driver.write("t", w(0), w(1));
    long transaction =
        catalog.call(new WorkspaceCommand.OpenWorkspace("transaction", driver.coordinator));
    driver.scope = Optional.of(new SessionScope(0, transaction));
    driver.write("t", w(0), w(1));
  }

  @Test
  void theTableIsNotTakenForDropped() {
    finalizeUpgrade();
    createViewOutsideTransaction();
    assertThat(failureOf(new SchemaCommand.CommitTransaction())).isEmpty();
  }

  @Test
  void oneThatIsMadeAnewAfterwardsIsEvenIfTheUpgradeIsFinalizedAgain() {
    finalizeUpgrade();
    assertThat(
            failureOf(new SchemaCommand.DropObjects(ObjectKind.TABLE, List.of("t"), false, false)))
        .isEmpty();
    driver.write("t", w(0), w(1));
    finalizeUpgrade();
    createViewOutsideTransaction();
    assertThat(failureOf(new SchemaCommand.CommitTransaction()))
        .contains(SqlState.SERIALIZATION_FAILURE);
  }

  private void finalizeUpgrade() {
    catalog.call(
        new MembershipCatalogCommand.RaiseClusterVersion(SoftwareRelease.COMMIT_CONFLICTS_VERSION));
  }

  private void createViewOutsideTransaction() {
    Optional<SessionScope> transaction = driver.scope;
    driver.scope = Optional.empty();
    var id = new View.InputColumn(CatalogTestDriver.FIELDS.getFirst(), Optional.of("id"), true);
    var view =
        new View(
            "v",
            "TABLE t",
            "UTC",
            CatalogTestDriver.FIELDS,
            List.of(new View.Input("t", "t", List.of(id))),
            0);
    assertThat(failureOf(new SchemaCommand.CreateView(view, false))).isEmpty();
    driver.scope = transaction;
  }

  private Optional<SqlState> failureOf(SchemaCommand command) {
    var run =
        new JobCatalogCommand.RunSchemaCommand(driver.submission("DDL", Optional.empty()), command);
    return ((SubmitReply.Recorded) catalog.call(run)).job().failure().map(JobFailure::state);
  }
}
