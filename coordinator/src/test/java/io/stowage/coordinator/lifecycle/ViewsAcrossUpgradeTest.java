package io.stowage.coordinator.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.node.CoordinatorId;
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
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The word localtime was a column's name up to cluster version 5. */
class ViewsAcrossUpgradeTest {
  private static final Field LOCALTIME = new Field("localtime", DataType.INTEGER);

  @Test
  void aViewOfVersion5KeepsItsColumn(@TempDir Path folder) {
    try (var cluster = new InMemoryTestCluster(folder, 2, catalog -> upgrade(catalog, 5, 7))) {
      SessionTestClient admin = cluster.first().connect("admin");
      assertThat(admin.run("TABLE of_input")).isEqualTo("7");
      assertThat(admin.run("TABLE of_alias")).isEqualTo("8");
      assertThat(admin.run(admin.run("SELECT pg_get_viewdef('of_input'::regclass)")))
          .isEqualTo("7");
    }
  }

  @Test
  void oneThatVersion6HasStoredIsRefusedIfItMayMeanAColumn(@TempDir Path folder) {
    try (var cluster = new InMemoryTestCluster(folder, 2, catalog -> upgrade(catalog, 6, 7))) {
      SessionTestClient admin = cluster.first().connect("admin");
      assertThat(admin.error("TABLE of_input")).startsWith("42702");
      assertThat(admin.error("TABLE of_alias")).startsWith("42702");
      assertThat(admin.error("TABLE of_bare_alias")).startsWith("42");
      assertThat(admin.run("TABLE qualified")).isEqualTo("14");
      assertThat(admin.run("TABLE clock")).contains(":");

      admin.run("CREATE VIEW later AS SELECT *, localtime AS t FROM scans");
      assertThat(admin.run("TABLE later")).startsWith("7|").contains(":");
    }
  }

  private static void upgrade(Catalog catalog, int... versions) {
    CoordinatorId founder =
        catalog.call(
            new MembershipCatalogCommand.RegisterCoordinator(
                "old", NodeAddress.loopback(1), "m", "founder", new SoftwareRelease("old", 1, 5)));
    var scans =
        new View.Input(
            "scans",
            "scans",
            List.of(new View.InputColumn(LOCALTIME, Optional.of("localtime"), true)));
    store(catalog, founder, "scans", "SELECT 7 AS localtime");
    store(catalog, founder, "of_input", "SELECT LocalTime FROM scans", scans);
    store(catalog, founder, "qualified", "SELECT s.localtime + \"localtime\" FROM scans s", scans);
    store(catalog, founder, "of_alias", "SELECT localtime FROM (SELECT 8 AS localtime) s");
    store(catalog, founder, "of_bare_alias", "SELECT localtime FROM (SELECT 8 localtime) s");
    store(catalog, founder, "clock", "SELECT localtime AS \"localtime\"");
    catalog.call(new MembershipCatalogCommand.DeclareCoordinatorDead(founder));
    for (int version : versions) {
      catalog.call(new MembershipCatalogCommand.MigrateCluster(version, List.of()));
    }
  }

  private static void store(
      Catalog catalog, CoordinatorId founder, String name, String query, View.Input... inputs) {
    View view = new View(name, query, "UTC", List.of(LOCALTIME), List.of(inputs), 0);
    catalog.call(
        new JobCatalogCommand.RunSchemaCommand(
            JobSubmissionCodec.of(JobSettings.defaultsFor(UserIdentity.ADMIN), query, founder),
            new SchemaCommand.CreateView(view.in(View.Dialect.UNRECORDED), false)));
  }
}
