package io.stowage.catalog.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.placement.ClusterTopology;
import io.stowage.catalog.reply.ManifestPosition;
import io.stowage.model.access.Privilege;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.Scheme;
import io.stowage.model.layout.Subpartitioning;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FieldIdentity;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileSelection;
import io.stowage.model.table.SecondLayout;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.version.SoftwareRelease;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A change must make the same of an excerpt as older members make of the whole manifest. */
class TableExcerptTest {
  private static final Scheme SCHEME = Scheme.hash(List.of(DataType.BIGINT), 3);
  private static final Layout LAYOUT = CatalogTestDriver.partitioned(SCHEME);
  private static final IntSupplier NEWEST = SoftwareRelease.CURRENT::newestVersion;
  private static final FileId NO_FILE = new FileId(0, 0, 0);

  private final Random random = new Random(1);
  private final List<Long> losses = new ArrayList<>();
  private final List<Long> expectedLosses = new ArrayList<>();
  private TableMetadataStore tables =
      new TableMetadataStore(
          Map.of(), HistoryImage.EMPTY, name -> name, (lost, _) -> losses.add(lost), NEWEST);
  private final TableMetadataStore expected =
      new TableMetadataStore(
          Map.of(),
          HistoryImage.EMPTY,
          name -> name,
          (lost, _) -> expectedLosses.add(lost),
          NEWEST);
  private final ClusterTopology topology = threeWorkers();
  private boolean mergedAmongFewer;
  private long attempt = 1;
  private int task;

  @Test
  void randomChangesGiveTheSameTables() {
    apply(new TableChange.Create(CatalogTestDriver.contents(LAYOUT, List.of())));
    for (int step = 0; step < 2000; step++) {
      apply(randomChange(manifest()));
    }
  }

  /** With slices, subpartitions and dropped keys, on a member that keeps loading snapshots. */
  @Test
  void randomChangesOfOtherLayoutsGiveTheSameTables() {
    var byDay =
        Optional.of(
            new Subpartitioning(
                List.of(0), Subpartitioning.placeholder(1, DataType.BIGINT), "$1", false));
    List<TablePartitioning> partitionings =
        List.of(
            new TablePartitioning.Partitioned(
                SCHEME, List.of(0), Scheme.hash(List.of(DataType.BIGINT), 4)),
            new TablePartitioning.Unpartitioned(2),
            new TablePartitioning.Replicated());
    for (int round = 0; round < 60; round++) {
      var layout =
          new Layout(
              partitionings.get(round % 3), List.of(), round % 2 == 0 ? byDay : Optional.empty());
      apply(new TableChange.Replace(CatalogTestDriver.contents(layout, List.of())));
      for (int step = 0; step < 50; step++) {
        apply(random.nextInt(20) == 0 ? alterFields(manifest().table()) : randomChange(manifest()));
        checkRandomSelection();
        checkCompactionCandidates();
        if (random.nextInt(10) == 0) {
          var saved = new TableVersionSetFormat.Encoder().encode(tables.versionsOf("t"));
          tables =
              new TableMetadataStore(
                  Map.of("t", new TableVersionSetFormat.Decoder().decode(saved)),
                  HistoryImage.EMPTY,
                  name -> name,
                  (lost, _) -> losses.add(lost),
                  NEWEST);
        }
      }
    }
    assertThat(mergedAmongFewer).isTrue();
  }

  /** The catalog must list just the files that the selection includes of the whole list. */
  private void checkRandomSelection() {
    TableVersionSet versions = tables.versionsOf("t");
    TableVersion version = versions.current().orElseThrow();
    List<Value> subpartitions = version.subpartitions(versions::group);
    assertThat(subpartitions)
        .containsAll(
            manifest().files().stream().flatMap(file -> file.subpartition().stream()).toList());
    Scheme cuts = Scheme.hash(List.of(DataType.BIGINT), 1 + random.nextInt(12));
    var selection =
        new FileSelection(
            Optional.of(
                    subpartitions.stream()
                        .filter(_ -> random.nextBoolean())
                        .collect(Collectors.toSet()))
                .filter(_ -> random.nextInt(4) > 0),
            IntStream.range(0, cuts.partitions())
                .filter(_ -> random.nextInt(3) > 0)
                .mapToObj(cuts::interval)
                .toList());
    var start =
        new ManifestPosition(
            "t",
            "t",
            version.number(),
            List.copyOf(manifest().layouts().keySet()),
            selection,
            0,
            0,
            0);
    assertThat(ManifestPager.forOneReply().next(versions, start).orElseThrow().manifest().files())
        .isEqualTo(manifest().listing(selection).files());
  }

  /** A compaction must take the same of the candidates as of the whole list. */
  private void checkCompactionCandidates() {
    var selector = new CompactionFileSelector(CompactionPolicy.MAJOR, topology);
    TableManifest candidates = FragmentedTableFinder.candidatesOf(tables.versionsOf("t"));
    List<CompactionFileSelector.FileMerge> merges = selector.select(manifest());
    assertThat(selector.select(candidates)).containsExactlyInAnyOrderElementsOf(merges);
    for (String layout : manifest().layouts().keySet()) {
      var part = new TablePart.InLayout(layout);
      assertThat(selector.select(candidates.part(part)))
          .isEqualTo(selector.select(manifest().part(part)));
    }
    mergedAmongFewer |= !merges.isEmpty() && candidates.files().size() < manifest().files().size();
  }

  private static ClusterTopology threeWorkers() {
    var catalog = new InMemoryCatalog(InstantSource.system());
    var _ = new CatalogTestDriver(catalog, 3);
    return catalog.topology();
  }

  /** Renames the only field, or drops it for a new one. */
  private TableChange alterFields(Table table) {
    Field field = table.fields().getFirst();
    FieldIdentity identity =
        random.nextBoolean()
            ? field.identityAt(0)
            : FieldIdentity.added(table.layoutVersion(), 0, Value.NULL);
    return new TableChange.AlterFields(
        table.layoutVersion(),
        List.of(field.withName("f" + attempt).withIdentity(Optional.of(identity))),
        false);
  }

  private TableManifest manifest() {
    return expected.manifest("t").orElseThrow();
  }

  private void apply(TableChange change) {
    long number = attempt + 1;
    TableManifest whole =
        TableChangeApplier.next("t", this::manifest, this::manifest, change, number).orElseThrow();
    expected.publish("t", whole, number);
    tables.publish(
        "t", tables.nextVersions().withChange("t", attempt, change, number).orElseThrow());
    attempt += 2;

    assertThat(tables.manifest("t")).as("after %s", change).contains(manifest());
    assertThat(tables.heapBytes()).isEqualTo(expected.heapBytes());
    assertThat(tables.replicas().replicaCounts()).isEqualTo(expected.replicas().replicaCounts());
    // The catalog keeps them sorted.
    assertThat(losses).containsExactlyInAnyOrderElementsOf(expectedLosses);
    losses.clear();
    expectedLosses.clear();
  }

  private TableChange randomChange(TableManifest now) {
    Table table = now.table();
    String name = "l" + random.nextInt(2);
    Optional<SecondLayout> layout = table.findSecondLayout(name);
    int choice = random.nextInt(40);
    if (choice < 12) {
      return append(table, someFiles(table.layout()));
    } else if (choice < 17) {
      return changeRows(now);
    } else if (choice < 25) {
      return compact(now, Optional.empty());
    } else if (choice < 26) {
      return new TableChange.Truncate();
    } else if (layout.isEmpty()) {
      return new TableChange.BuildLayout(
          name,
          OptionalLong.empty(),
          List.of(0),
          List.of(Value.NULL),
          false,
          CatalogTestDriver.contents(LAYOUT, copiesOf(now.files())),
          Optional.empty());
    } else if (choice < 33) {
      return new TableChange.ExtendLayout(
          name,
          append(
              layout.get().asTable(table),
              copiesOf(now.part(new TablePart.Remainder(name)).files())));
    }
    return choice < 38 ? compact(now, Optional.of(name)) : new TableChange.DropLayout(name);
  }

  private static TableChange.Append append(Table table, List<DataFile> files) {
    return new TableChange.Append(
        table.layoutVersion(),
        table.layout(),
        List.of(List.of(0)),
        CatalogTestDriver.statistics(0, 9),
        files);
  }

  private TableChange changeRows(TableManifest now) {
    List<TableChange.ChangeRows.Deletion> deletions = new ArrayList<>();
    List<FileId> dropped = new ArrayList<>();
    for (DataFile file : now.files()) {
      int choice = random.nextInt(8);
      if (choice == 0) {
        dropped.add(file.id());
      } else if (choice == 1 && file.rows() > 1) {
        deletions.add(
            new TableChange.ChangeRows.Deletion(file.id(), fileLike(file, file.deletedRows() + 1)));
      }
    }
    return new TableChange.ChangeRows(
        append(now.table(), someFiles(now.table().layout())),
        deletions,
        dropped,
        List.of(),
        List.of(Privilege.DELETE));
  }

  private TableChange compact(TableManifest now, Optional<String> layout) {
    TableManifest part = now.part(TablePart.filesOf(layout));
    DataFile place = place(part.table().layout(), random.nextInt(3));
    List<DataFile> replaced =
        part.files().stream()
            .filter(file -> file.interval().equals(place.interval()))
            .filter(file -> file.partition() == place.partition())
            .filter(
                file -> file.subpartition().equals(place.subpartition()) && random.nextBoolean())
            .toList();
    return new TableChange.Compact(
        layout,
        replaced.stream().map(DataFile::id).toList(),
        replaced.isEmpty()
            ? List.of()
            : List.of(fileLike(place, SecondLayoutChanges.rows(replaced))));
  }

  private List<DataFile> someFiles(Layout layout) {
    return random
        .ints(random.nextInt(4), 0, 3)
        .mapToObj(i -> fileLike(place(layout, i), 1 + random.nextInt(9)))
        .toList();
  }

  private List<DataFile> copiesOf(List<DataFile> files) {
    return files.stream()
        .map(
            file ->
                fileLike(
                    place(LAYOUT, file.interval().from().map(SCHEME::partitionOf).orElse(0)),
                    file.rows()))
        .toList();
  }

  /** A file that only shows one of three places in a layout. */
  private DataFile place(Layout layout, int number) {
    var file =
        layout.partitioning() instanceof TablePartitioning.Partitioned routed
            ? new DataFile(NO_FILE, routed.cuts().interval(number), 0, 1, 1, 0, List.of())
            : new DataFile(
                NO_FILE,
                RoutingInterval.ALL,
                number % layout.partitioning().partitions(),
                1,
                1,
                0,
                List.of());
    return file.inSubpartition(
        layout.subpartitioning().map(_ -> new Value.Whole(random.nextInt(2))));
  }

  private DataFile fileLike(DataFile place, long rows) {
    return new DataFile(
            new FileId(attempt, task++, 0),
            place.interval(),
            place.partition(),
            rows,
            100,
            0,
            List.of(CatalogTestDriver.w(random.nextInt(3))))
        .inSubpartition(place.subpartition());
  }
}
