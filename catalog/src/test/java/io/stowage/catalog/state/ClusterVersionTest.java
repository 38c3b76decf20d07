package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.SchemaListing;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.reply.UnerasedCopy;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.NameSearch;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldIdentity;
import io.stowage.model.table.FileId;
import io.stowage.model.table.View;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterVersionTest {
  private static final SoftwareRelease OLD = new SoftwareRelease("old", 3, 4);
  private static final SoftwareRelease NEW = new SoftwareRelease("new", 4, 5);

  private static final MembershipCatalogCommand.MigrateCluster MIGRATE =
      new MembershipCatalogCommand.MigrateCluster(
          SoftwareRelease.CURRENT.newestVersion(), List.of());

  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();

  @BeforeEach
  void foundWithTheOldRelease() {
    startCoordinator(OLD);
    startWorker(0, OLD);
    startWorker(1, OLD);
  }

  @Test
  void theVersionStaysWhileNodesAreUpgradedAndRolledBack() {
    startCoordinator(NEW);
    startWorker(0, NEW);
    startWorker(1, NEW);
    startWorker(0, OLD);
    assertThat(catalog.topology().clusterVersion()).isEqualTo(4);
  }

  @Test
  void itIsRaisedOnlyWhenEveryLiveNodeSupportsTheNextAndThenNeverFalls() {
    startWorker(0, NEW);
    assertThatThrownBy(() -> catalog.call(new MembershipCatalogCommand.RaiseClusterVersion(5)))
        .hasMessageContaining("not supported by every node");
    startCoordinator(NEW);
    startWorker(1, NEW);

    assertThat(catalog.call(new MembershipCatalogCommand.RaiseClusterVersion(5))).isEqualTo(5);
    assertThat(catalog.call(new MembershipCatalogCommand.RaiseClusterVersion(4))).isEqualTo(5);
    assertThatThrownBy(() -> startWorker(1, OLD)).hasMessageContaining("the cluster's release");
    assertThatThrownBy(() -> startCoordinator(OLD)).hasMessageContaining("the cluster's release");
  }

  @Test
  void aMigrationNeedsNoNodeAndThenRefusesThoseOfOtherReleases() {
    assertThat(catalog.call(MIGRATE)).isEqualTo(MIGRATE.version());
    startWorker(0, SoftwareRelease.CURRENT);
    assertThatThrownBy(() -> startWorker(1, NEW)).hasMessageContaining("the cluster's release");
  }

  @Test
  void theFilesFromBeforeAMigrationStayUntilItIsFinalizedWhateverBackupsAreReleased() {
    var s = new CatalogTestDriver(new ReplayCheckingCatalog(), 2, NEW);
    FileId saved = s.write("t", w(0), w(1));
    s.catalog.call(MIGRATE);
    FileId later = s.write("t", w(0), w(1));
    s.write("t", w(0), w(1));
    s.catalog.call(MIGRATE);
    s.catalog.call(new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.empty()));
    s.catalog.call(new ReplicaCatalogCommand.SuspendGarbageCollection(false));
    assertThat(dead(s, saved, later)).containsExactly(later);

    s.catalog.call(new MembershipCatalogCommand.FinalizeUpgrade());
    assertThat(dead(s, saved, later)).containsExactly(saved, later);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void finalizingKeepsTheFilesOfTheOperatorsOwnBackup(int version) {
    var s =
        new CatalogTestDriver(new ReplayCheckingCatalog(), 2, new SoftwareRelease("", 1, version));
    FileId saved = s.write("t", w(0), w(1));
    s.catalog.call(
        version == 4
            ? new ReplicaCatalogCommand.SuspendGarbageCollection(true)
            : new ReplicaCatalogCommand.PinBackup(1));
    s.write("t", w(0), w(1));
    s.catalog.call(MIGRATE);
    s.catalog.call(new MembershipCatalogCommand.FinalizeUpgrade());
    assertThat(dead(s, saved)).isEmpty();

    s.catalog.call(new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.empty()));
    assertThat(dead(s, saved)).containsExactly(saved);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6})
  void filesThatARestoreHasForgottenStayUntilItIsResumed(int version) {
    var s =
        new CatalogTestDriver(new ReplayCheckingCatalog(), 2, new SoftwareRelease("", 1, version));
    CatalogImage backup = ((ReplayCheckingCatalog) s.catalog).state.image();
    FileId newer = s.write("t", w(0), w(1));
    restore(s, backup);
    s.catalog.call(MIGRATE);
    s.catalog.call(new MembershipCatalogCommand.FinalizeUpgrade());
    s.catalog.call(new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.empty()));
    assertThat(dead(s, newer)).isEmpty();

    s.catalog.call(new ReplicaCatalogCommand.SuspendGarbageCollection(false));
    assertThat(dead(s, newer)).containsExactly(newer);
  }

  @Test
  void aRestoreDoesNotFinalizeAnUpgrade() {
    var s = new CatalogTestDriver(new ReplayCheckingCatalog(), 2, NEW);
    FileId saved = s.write("t", w(0), w(1));
    s.catalog.call(MIGRATE);
    s.write("t", w(0), w(1));
    restore(s, ((ReplayCheckingCatalog) s.catalog).state.image());
    s.catalog.call(new ReplicaCatalogCommand.SuspendGarbageCollection(false));
    assertThat(dead(s, saved)).isEmpty();

    s.catalog.call(new MembershipCatalogCommand.FinalizeUpgrade());
    assertThat(dead(s, saved)).containsExactly(saved);
  }

  @Test
  void anErasureNamesTheFilesThatAnUpgradeOrARestoreKeeps() {
    var s = new CatalogTestDriver(new ReplayCheckingCatalog(), 2, NEW);
    s.write("old", w(0), w(1));
    s.catalog.call(MIGRATE);
    s.write("new", w(0), w(1));
    assertThat(holdersAfterErasing(s, "old")).containsExactly("the files from before the upgrade");
    assertThat(holdersAfterErasing(s, "new")).isEmpty();
    s.catalog.call(new MembershipCatalogCommand.FinalizeUpgrade());
    assertThat(holdersAfterErasing(s, "old")).isEmpty();

    restore(s, ((ReplayCheckingCatalog) s.catalog).state.image());
    assertThat(holdersAfterErasing(new CatalogTestDriver(s.catalog, 2), "later"))
        .containsExactly("the files that wait for catalog resume");
  }

  @Test
  void aViewFollowsARestorePastARenameOfVersion6() {
    var s = new CatalogTestDriver(new ReplayCheckingCatalog(), 2, new SoftwareRelease("", 1, 6));
    s.write("t", w(0), w(1));
    String before = s.asOfNow("t");
    Field id = CatalogTestDriver.FIELDS.getFirst();
    var input =
        new View.Input("t", "t", List.of(new View.InputColumn(id, Optional.of("id"), true)));
    s.run(
        new SchemaCommand.CreateView(
            new View("v", "TABLE t", "UTC", List.of(id), List.of(input), 0), false));
    for (String name : List.of("second", "third")) {
      Field renamed = id.withName(name).withIdentity(Optional.of(id.identityAt(0)));
      s.commit(
          s.start("t", "t"),
          new TableChange.AlterFields(s.table("t").layoutVersion(), List.of(renamed), false));
    }
    s.catalog.call(MIGRATE);

    s.run(new SchemaCommand.RestoreTable("t", before, false));

    View view = SchemaListing.read(s.catalog).views().getFirst().view().orElseThrow();
    assertThat(view.usedColumnsOf("t")).containsExactly("id");
  }

  @Test
  void aViewShowsNoColumnThatVersion6DroppedBeforeItAddedANamesake() {
    var s = new CatalogTestDriver(new ReplayCheckingCatalog(), 2, new SoftwareRelease("", 1, 6));
    s.write("t", w(0), w(1));
    keepFirstColumnAndAdd(s, "b");
    String before = s.asOfNow("t");
    keepFirstColumnAndAdd(s);
    keepFirstColumnAndAdd(s, "b");
    for (Field field : s.table("t").fields()) {
      List<View.InputColumn> columns =
          s.table("t").fields().stream()
              .map(each -> new View.InputColumn(each, Optional.of(each.name()), each.equals(field)))
              .toList();
      var inputs = List.of(new View.Input("t", "t", columns));
      s.run(
          new SchemaCommand.CreateView(
              new View("of_" + field.name(), "TABLE t", "UTC", List.of(field), inputs, 0), false));
    }
    s.catalog.call(MIGRATE);

    s.run(new SchemaCommand.RestoreTable("t", before, false));

    assertThat(SchemaListing.read(s.catalog).views())
        .map(object -> object.view().orElseThrow())
        .filteredOn(View::lacksUsedColumn)
        .map(View::name)
        .containsExactly("of_b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTimeBeforeTheUpgradeSkipsNoSchemaIfVersion6HasForgottenATable(boolean purges) {
    var clocked = new ReplayCheckingCatalog();
    var s = new CatalogTestDriver(clocked, 2, new SoftwareRelease("", 1, 6));
    s.run(new SchemaCommand.CreateSchema("s.", false, Optional.empty()));
    s.write("t", w(0), w(1));
    if (purges) {
      s.write("s.t", w(0), w(1));
    }
    long then = clocked.now;
    clocked.now += 1000;
    s.run(new SchemaCommand.PurgeTables(List.of("s.t"), true, true));
    s.catalog.call(MIGRATE);

    assertThat(formerSchemasOfT(s, then))
        .containsExactlyElementsOf(purges ? List.of("s") : List.of());
    assertThat(formerSchemasOfT(s, clocked.now + 1000)).isEmpty();
  }

  private static Collection<String> formerSchemasOfT(CatalogTestDriver s, long millis) {
    String name = new PastTableName("t", false, millis * 1000).toString();
    var search =
        new NameSearch(List.of("pg_catalog", "s", "public"), List.of(name), Optional.empty());
    return s.catalog
        .call(new CatalogQuery.ResolveNames(UserIdentity.ADMIN, search))
        .schemas()
        .values();
  }

  private static void keepFirstColumnAndAdd(CatalogTestDriver s, String... names) {
    long version = s.table("t").layoutVersion();
    Field id = CatalogTestDriver.FIELDS.getFirst();
    List<Field> fields = new ArrayList<>(List.of(id.withIdentity(Optional.of(id.identityAt(0)))));
    for (String name : names) {
      fields.add(
          new Field(name, id.type())
              .withIdentity(Optional.of(FieldIdentity.added(version, fields.size(), Value.NULL))));
    }
    s.commit(s.start("t", "t"), new TableChange.AlterFields(version, fields, false));
  }

  private static List<String> holdersAfterErasing(CatalogTestDriver s, String table) {
    s.write(table, w(0), w(1));
    s.commit(
        s.start(table, table),
        new TableChange.Compact(Optional.empty(), List.of(), List.of(), true, false));
    return s
        .catalog
        .call(new CatalogQuery.FindUnerasedCopies(UserIdentity.ADMIN, Optional.of(table)))
        .stream()
        .map(UnerasedCopy::holder)
        .toList();
  }

  private static void restore(CatalogTestDriver s, CatalogImage backup) {
    var restored = (ReplayCheckingCatalog) s.catalog;
    restored.state = new CatalogState(backup.restoredAt(restored.now));
  }

  private static List<FileId> dead(CatalogTestDriver s, FileId... files) {
    return CatalogTestDriver.withoutHistory(s.catalog)
        .call(new CatalogQuery.FindGarbage(w(0), 0, List.of(files)))
        .dead();
  }

  private void startCoordinator(SoftwareRelease release) {
    catalog.call(
        new MembershipCatalogCommand.RegisterCoordinator(
            "c0", NodeAddress.loopback(1), "m", token(), release));
  }

  private RegisteredWorker startWorker(int number, SoftwareRelease release) {
    var spec = new WorkerSpec(w(number), NodeAddress.loopback(2), "m" + number, "", 1, 1, release);
    return catalog.call(new MembershipCatalogCommand.RegisterWorker(spec, token()));
  }

  private static String token() {
    return UUID.randomUUID().toString();
  }
}
