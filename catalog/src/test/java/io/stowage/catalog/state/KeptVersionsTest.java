package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.reply.ReplicaRepairList;
import io.stowage.catalog.reply.VersionDifference;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.HistoryCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.schema.PastTableName;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.Table;
import io.stowage.model.type.DataType;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The files of kept versions and of backups are live, and are repaired, for exactly as long as
 * promised.
 */
class KeptVersionsTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  private final ReplayCheckingCatalog catalog = new ReplayCheckingCatalog();
  private final CatalogTestDriver s = new CatalogTestDriver(catalog, 4);
  private final FileId first = s.write("t", w(0), w(1), w(2));

  @Test
  void aVersionExpiresOnlyWhenTheClocksAgreeThatItsDayIsOver() {
    catalog.now += 5 * DAY;
    FileId second = s.write("t", w(0), w(1));
    catalog.now += DAY;
    catalog.doubt = 1;
    assertThat(deadAmong(first, second)).isEmpty();
    catalog.doubt = 0;
    assertThat(deadAmong(first, second)).containsExactly(first);
    assertThat(catalog.call(new CatalogQuery.CountReplicasByWorker()))
        .isEqualTo(Map.of(w(0), 1L, w(1), 1L));
  }

  @Test
  void aTimeIsRefusedWhereTheClocksDisagreed() {
    long old = s.table("t").dataVersion();
    catalog.now = 9_000;
    catalog.doubt = 2_000;
    s.write("t", w(0), w(1));
    LongUnaryOperator versionAt =
        millis -> s.table(new PastTableName("t", false, 1000 * millis).toString()).dataVersion();

    assertThat(versionAt.applyAsLong(6_999)).isEqualTo(old);
    assertThatThrownBy(() -> versionAt.applyAsLong(7_000)).hasMessageContaining("clocks");
    assertThatThrownBy(() -> versionAt.applyAsLong(10_999)).hasMessageContaining("clocks");
    assertThat(versionAt.applyAsLong(11_000)).isEqualTo(s.table("t").dataVersion());
  }

  @Test
  void aJobKeepsTheVersionThatItReadsThroughAPurge() {
    String past = s.asOfNow("t");
    s.write("t", w(0), w(1));
    CatalogTestDriver.RunningJob reader = s.start("out", past);
    s.run(new SchemaCommand.PurgeTables(List.of("t"), false, false));
    assertThat(deadAmong(first)).isEmpty();
    s.cancel(reader.job());
    assertThat(deadAmong(first)).containsExactly(first);
  }

  @Test
  void aSharedFileStaysUntilTheLastDroppedCloneHasExpired() {
    for (int days = 1; days <= 5; days++) {
      s.run(new SchemaCommand.CloneTable("c", "t", false, false));
      s.run(new SchemaCommand.SetRetention("c", OptionalLong.of(days * DAY), false));
      s.commit(s.start("c"), new TableChange.Drop());
    }
    s.run(new SchemaCommand.PurgeTables(List.of("t"), false, false));
    for (int days = 1; days <= 5; days++) {
      assertThat(deadAmong(first)).isEmpty();
      catalog.now += DAY;
    }
    assertThat(deadAmong(first)).containsExactly(first);
  }

  /** With little memory the files are packed at once, and otherwise they never are. */
  @ParameterizedTest
  @ValueSource(longs = {1L << 30, 400_000})
  void aLargeTableIsKeptRepairedAndFreedWhetherOrNotItIsPacked(long capacity) {
    catalog.capacity = capacity;
    List<FileId> files = new ArrayList<>();
    for (int version = 0; version < 24; version++) {
      CatalogTestDriver.RunningJob job = s.start("wide");
      List<DataFile> written =
          IntStream.range(0, 50)
              .mapToObj(i -> CatalogTestDriver.file(job, i, RoutingInterval.ALL, w(0), w(1)))
              .toList();
      s.commit(
          job,
          new TableChange.Replace(
              CatalogTestDriver.unpartitioned(written.toArray(DataFile[]::new))));
      files.add(written.getLast().id());
    }
    assertThat(catalog.state.image().tableHistory.unpacked().size() == 23)
        .isEqualTo(capacity == 1L << 30);
    FileId[] all = files.toArray(FileId[]::new);

    assertThat(deadAmong(all)).isEmpty();
    assertThat(catalog.call(new CatalogQuery.FindRepairs(2000)).repairs())
        .anyMatch(repair -> repair.file().id().equals(files.getFirst()));
    s.run(new SchemaCommand.PurgeTables(List.of("wide"), false, false));
    assertThat(deadAmong(all)).isEqualTo(files);
    assertThat(catalog.state.image().tableHistory.unpacked()).isEmpty();
  }

  @Test
  void anOldDeletionVectorFollowsItsFileToANewWorker() {
    FileId oldVector = s.deleteRow("t", w(0), w(1), w(2));
    FileId vector = s.deleteRow("t", w(0), w(1), w(2));
    var search = new CatalogQuery.FindRepairs(100);
    assertThat(catalog.call(search).repairs()).isEmpty();
    catalog.call(new MembershipCatalogCommand.Drain(w(0), true));
    for (int dropped = 0; dropped < 2; dropped++) {
      assertThat(catalog.call(search).repairs())
          .allMatch(repair -> repair.targets().equals(List.of(w(3))))
          .extracting(repair -> repair.file().id())
          .containsExactlyInAnyOrder(first, oldVector, vector);
      s.commit(s.start("t"), new TableChange.Truncate());
    }
  }

  @Test
  void aFileIsNotPulledToAndFroBetweenClonesOfDifferentLayouts() {
    s.run(new SchemaCommand.CloneTable("c", "t", false, false));
    Table clone = s.table("c");
    s.commit(
        s.start("c", "c"),
        new TableChange.Rewrite(
            clone.layoutVersion(),
            clone.dataVersion(),
            new Layout(new TablePartitioning.Replicated(), List.of()),
            List.of(first),
            List.of()));
    var search = new CatalogQuery.FindRepairs(100);
    var copied =
        new ReplicaReport(
            w(3), s.worker(w(3)).incarnation(), catalog.call(search).asOf(), List.of(first));
    catalog.call(new ReplicaCatalogCommand.AddReplicas(List.of(copied)));
    assertThat(catalog.call(search).repairs()).isEmpty();

    s.commit(s.start("c"), new TableChange.Drop());
    assertThat(catalog.call(search).repairs())
        .flatExtracting(ReplicaRepairList.FileRepair::surplus)
        .containsExactly(w(3));
  }

  @Test
  void twoVersionsDifferInTheFilesThatCameWentOrLostRows() {
    s.writeHashed(
        "h",
        catalog.topology().placement(),
        CatalogTestDriver.partitioned(Scheme.hash(List.of(DataType.BIGINT), 4)));
    long before = s.table("h").dataVersion();
    FileId edited = s.files("h").getFirst().id();
    FileId vector = s.deleteRow("h", w(0), w(1));

    VersionDifference difference =
        catalog
            .call(
                new CatalogQuery.CompareVersions(
                    UserIdentity.ADMIN, "h", before, s.table("h").dataVersion()))
            .orElseThrow();
    assertThat(difference.before().allFiles()).extracting(DataFile::id).containsExactly(edited);
    assertThat(difference.after().allFiles())
        .extracting(DataFile::id)
        .containsExactly(edited, vector);
  }

  @Test
  void aNamedBackupOutlastsOtherBackupsAndTheRetention() {
    catalog.call(new ReplicaCatalogCommand.PinBackup(1));
    catalog.call(new ReplicaCatalogCommand.NameBackup(1, "monthly", true));
    s.write("t", w(0), w(1));
    catalog.now += DAY;
    LongStream.range(2, 9)
        .forEach(other -> catalog.call(new ReplicaCatalogCommand.PinBackup(other)));
    catalog.call(new ReplicaCatalogCommand.ReleaseBackups(OptionalLong.empty()));
    assertThat(deadAmong(first)).isEmpty();
    catalog.call(new ReplicaCatalogCommand.ReleaseNamedBackup("monthly"));
    assertThat(deadAmong(first)).containsExactly(first);
  }

  @Test
  void copiesToEverNewFoldersPushOutOnlyEachOthersRecords() {
    for (long day = 0; day < 150; day++) {
      catalog.call(new ReplicaCatalogCommand.PinBackup(day));
      catalog.call(new ReplicaCatalogCommand.NameBackup(day, "s3://b/" + day, true));
      catalog.call(new ReplicaCatalogCommand.NameBackup(day, "s3://b/" + day, day == 0));
    }

    assertThat(catalog.call(new CatalogQuery.ListBackups()))
        .hasSize(100)
        .extracting(backup -> backup.name().orElseThrow())
        .startsWith("s3://b/0", "s3://b/51");
  }

  private List<FileId> deadAmong(FileId... files) {
    catalog.call(new HistoryCatalogCommand.ExpireHistory());
    return catalog.call(new CatalogQuery.FindGarbage(w(0), 0, List.of(files))).dead();
  }
}
