package io.stowage.catalog.state;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.CommitSender;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.client.ManifestReader;
import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.reply.BeginReply;
import io.stowage.catalog.reply.CommitReply;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.access.Privilege;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.schema.SchemaCommand;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.model.table.FileSelection;
import io.stowage.model.table.Table;
import io.stowage.model.table.TableManifest;
import io.stowage.model.table.TablePart;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import io.stowage.protocol.rpc.RpcTransport;
import java.lang.management.ManagementFactory;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table whose list of files is longer than any one message may be. */
class LargeManifestTest {
  private static final int FILES = 2000;
  private static final Scheme LONG_BOUNDS =
      Scheme.of(
          new Routing.Range(List.of(DataType.TEXT), List.of(SortDirection.ASC)),
          Stream.of("b", "y")
              .map(letter -> new RoutingPoint(List.of(new Value.Text(letter.repeat(30_000)))))
              .toList());

  private int longestRequest;
  private final Catalog inMemory = new InMemoryCatalog(InstantSource.system());
  private final Catalog catalog =
      new Catalog() {
        @Override
        public <R> R call(CatalogRequest<R> request) {
          R reply = inMemory.call(request);
          longestRequest = Math.max(longestRequest, CatalogRequestCodec.encode(request).length);
          assertThat(CatalogRequestCodec.encodeReply(request, reply).length)
              .isLessThan(RpcTransport.MAX_MESSAGE_BYTES / 4);
          return reply;
        }
      };
  private final CatalogTestDriver s = new CatalogTestDriver(catalog, 3);

  @BeforeEach
  void writeTheTable() {
    Layout layout = CatalogTestDriver.partitioned(LONG_BOUNDS);
    CatalogTestDriver.RunningJob job = s.start("t");
    List<DataFile> files =
        IntStream.range(0, FILES)
            .mapToObj(i -> CatalogTestDriver.file(job, i, LONG_BOUNDS.interval(i % 3), w(0), w(1)))
            .toList();
    s.commit(job, new TableChange.Create(CatalogTestDriver.contents(layout, files)));
    s.addLayout("t", "second", catalog.topology().placement());
    s.appendHashed("t", catalog.topology().placement());
  }

  @Test
  void aJobReadsTheFilesThatItPinned() {
    TableManifest pinned = whole();
    BeginReply.Begun begun = s.start("out", "t").begun();
    s.commit(s.start("t"), new TableChange.Truncate());
    assertThat(listed(begun).orElseThrow().manifest().files().equals(pinned.files())).isTrue();
  }

  @Test
  void theDigestOfHoldersChangesWithThemAndOnlyThen() {
    BeginReply.Begun begun = s.start("out", "t").begun();
    long digest = requireNonNull(begun.unlisted().get("t")).holdersDigest();
    assertThat(listed(s.start("other", "t").begun()).orElseThrow().holdersDigest())
        .hasValue(digest);
    RegisteredWorker third = catalog.topology().worker(w(2)).orElseThrow();
    List<FileId> file = List.of(whole().files().get(FILES / 2).id());
    catalog.call(
        new ReplicaCatalogCommand.AddReplicas(
            List.of(new ReplicaReport(w(2), third.incarnation(), begun.attempt(), file))));
    assertThat(listed(begun).orElseThrow().holdersDigest()).isEmpty();
    assertThat(listed(s.start("later", "t").begun()).orElseThrow().holdersDigest())
        .isPresent()
        .isNotEqualTo(OptionalLong.of(digest));
  }

  private Optional<ManifestReader.Listing> listed(BeginReply.Begun begun) {
    return ManifestReader.pinned(
        catalog,
        requireNonNull(begun.inputs().get("t")),
        requireNonNull(begun.unlisted().get("t")),
        FileSelection.ALL);
  }

  @Test
  void anAttemptThatHasEndedGetsNoPartOfATableForTheWhole() {
    CatalogTestDriver.RunningJob job = s.start("out", "t");
    s.cancel(job.job());
    s.commit(s.start("t"), new TableChange.Truncate());
    assertThat(listed(job.begun())).isEmpty();
  }

  @Test
  void thePagesAreTogetherTheTableWithItsSecondLayouts() {
    TableManifest read = ManifestReader.current(catalog, "t").orElseThrow();
    assertThat(read.equals(whole())).isTrue();
    assertThat(read.part(new TablePart.Remainder("second")).files()).hasSize(3);
  }

  @Test
  void theScrubberIsToldOfEveryFileOnce() {
    List<FileId> all = whole().allFiles().map(DataFile::id).sorted().toList();
    assertThat(catalog.call(new CatalogQuery.ListLiveFiles(Optional.of(all.get(9)))))
        .extracting(DataFile::id)
        .isEqualTo(all.subList(10, all.size()));
  }

  /** Allocation stands in for the time in which the catalog answers nobody. */
  @Test
  void aSmallDeleteDoesNotWalkItsWholeTable() {
    long small = bytesAllocatedToDropOneFile(100);
    long large = bytesAllocatedToDropOneFile(50_000);
    assertThat(large).isLessThan(small + 50_000 * 20);
  }

  @Test
  void theHistoryTakesAndGivesBackALargeTableWithoutWalkingIt() {
    long small = bytesAllocatedToDropAndTruncate(100);
    long large = bytesAllocatedToDropAndTruncate(50_000);

    assertThat(large).isLessThan(small + 50_000 * 20);
  }

  private static long bytesAllocatedToDropAndTruncate(int count) {
    var driver = new CatalogTestDriver(new InMemoryCatalog(InstantSource.system()), 3);
    var _ = load(driver, count);
    return bytesAllocatedBy(
        () -> {
          driver.commit(driver.start("t"), new TableChange.Drop());
          driver.run(new SchemaCommand.UndropTable("t"));
          assertThat(driver.table("t").statistics().files()).isEqualTo(count);
          driver.commit(driver.start("t"), new TableChange.Truncate());
          assertThat(driver.table("t").statistics().files()).isZero();
        });
  }

  private static long bytesAllocatedBy(Runnable work) {
    var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    work.run();
    return threads.getCurrentThreadAllocatedBytes() - before;
  }

  private static DataFile[] load(CatalogTestDriver driver, int count) {
    CatalogTestDriver.RunningJob load = driver.start("t");
    DataFile[] files =
        IntStream.range(0, count)
            .mapToObj(i -> CatalogTestDriver.file(load, i, RoutingInterval.ALL, w(0), w(1)))
            .toArray(DataFile[]::new);
    driver.commit(load, new TableChange.Create(CatalogTestDriver.unpartitioned(files)));
    return files;
  }

  private static long bytesAllocatedToDropOneFile(int count) {
    var driver = new CatalogTestDriver(new InMemoryCatalog(InstantSource.system()), 3);
    DataFile[] files = load(driver, count);
    Table table = driver.table("t");
    var nothing =
        new TableChange.Append(
            table.layoutVersion(),
            table.layout(),
            List.of(),
            table.statistics().fields(),
            List.of());
    var change =
        new TableChange.ChangeRows(
            nothing, List.of(), List.of(files[0].id()), List.of(), List.of(Privilege.DELETE));
    CatalogTestDriver.RunningJob delete = driver.start("t", "t");
    return bytesAllocatedBy(
        () -> assertThat(driver.commit(delete, change)).isInstanceOf(CommitReply.Published.class));
  }

  @Test
  void theFilesOfALargeTableHaveDifferentHashCodes() {
    Set<Integer> codes = new HashSet<>();
    for (int i = 0; i < 100_000; i++) {
      codes.add(new FileId(i / 10_000, i / 100 % 100, i % 100).hashCode());
    }
    assertThat(codes.size()).isGreaterThan(99_000);
  }

  @Test
  void aChangeOfAllItsFilesIsCommittedInSmallEntries() {
    TableManifest before = whole();
    CatalogTestDriver.RunningJob job = s.start("t", "t");
    List<TableChange.ChangeRows.Deletion> deletions =
        IntStream.range(1, before.files().size())
            .mapToObj(
                i -> {
                  DataFile file = before.files().get(i);
                  var id = new FileId(job.attempt(), i, 0);
                  return new TableChange.ChangeRows.Deletion(
                      file.id(), new DataFile(id, file.interval(), 0, 1, 9, 0, file.holders()));
                })
            .toList();
    Table table = before.table();
    var change =
        new TableChange.ChangeRows(
            new TableChange.Append(
                table.layoutVersion(),
                table.layout(),
                List.of(),
                table.statistics().fields(),
                List.of()),
            deletions,
            List.of(before.files().getFirst().id()),
            List.of(),
            List.of(Privilege.DELETE));
    longestRequest = 0;
    var commit =
        new JobCatalogCommand.Commit(job.job(), job.attempt(), change, Map.of(), JobMetrics.NONE);
    assertThat(new CommitSender(catalog).send(commit)).isInstanceOf(CommitReply.Published.class);
    assertThat(longestRequest).isLessThan(RpcTransport.MAX_MESSAGE_BYTES / 8);
    assertThat(whole().table().statistics().rows()).isEqualTo(9L * deletions.size());
  }

  private TableManifest whole() {
    return inMemory.call(new CatalogQuery.ReadManifest("t")).orElseThrow();
  }
}
