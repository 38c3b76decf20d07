package io.stowage.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.client.SchemaListing;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.request.JobSubmissionCodec;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.Field;
import io.stowage.model.table.View;
import io.stowage.model.type.DataType;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewRebinderTest {
  private static final List<Field> FORMER = List.of(new Field("month", DataType.TIMESTAMP));

  private final Catalog catalog = new InMemoryCatalog(InstantSource.system());
  private final CoordinatorId founder =
      catalog.call(
          new MembershipCatalogCommand.RegisterCoordinator(
              "c0", NodeAddress.loopback(1), "m", "founder", new SoftwareRelease("old", 1, 5)));

  private void storeView(String name, String query) {
    catalog.call(
        new JobCatalogCommand.RunSchemaCommand(
            JobSubmissionCodec.of(JobSettings.defaultsFor(UserIdentity.ADMIN), query, founder),
            new SchemaCommand.CreateView(
                new View(name, query, "UTC", FORMER, List.of(), 0), false)));
  }

  @Test
  void aViewThatNoLongerBindsKeepsItsTypesAndHoldsUpNoOther() {
    storeView("a_broken", "SELECT withdrawn_function(1)");
    storeView("an_unreadable", "SELECT ((");
    storeView("retyped", "SELECT date_trunc('month', DATE '2024-03-05')");
    catalog.call(
        new MembershipCatalogCommand.MigrateCluster(
            SoftwareRelease.CURRENT.newestVersion(), List.of()));
    assertThat(catalog.call(new CatalogQuery.HasUnboundViews())).isTrue();

    new ViewRebinder(catalog).run();

    assertThat(SchemaListing.read(catalog).views())
        .map(listed -> listed.view().orElseThrow().fields())
        .containsExactly(FORMER, FORMER, List.of(new Field("month", DataType.TIMESTAMPTZ)));
    assertThat(catalog.call(new CatalogQuery.HasUnboundViews())).isFalse();
  }
}
