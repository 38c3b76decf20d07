package io.stowage.catalog.server;

import static io.stowage.catalog.client.CatalogTestDriver.w;

import com.google.common.io.MoreFiles;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.disk.CatalogImageFile;
import io.stowage.catalog.placement.ClusterPlacement;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.CatalogRead;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.schema.CatalogMemoryLimit;
import io.stowage.catalog.state.CatalogState;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.Routing;
import io.stowage.model.layout.RoutingPoint;
import io.stowage.model.layout.Scheme;
import io.stowage.model.type.DataType;
import io.stowage.model.type.SortDirection;
import io.stowage.model.type.Value;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Prints the figures in the journal: {@code latency}, {@code layouts}, {@code restart}, {@code
 * backup COUNT hash|range FILE}, or {@code tables COUNT hash|range MEMBERS}. The members share this
 * process, but not their sockets or folders.
 */
final class CatalogBenchmark {
  /** That of the member in {@code scripts/large-catalog}. */
  private static final long CAPACITY = CatalogMemoryLimit.capacityOf(4000L << 20);

  private CatalogBenchmark() {}

  static void main(String[] args) throws Exception {
    Path root = Files.createTempDirectory("catalog");
    try {
      switch (args[0]) {
        case "latency" -> latency(root);
        case "layouts" -> secondLayouts();
        case "restart" -> restart(root);
        case "backup" ->
            build(Integer.parseInt(args[1]), args[2].equals("range"), Path.of(args[3]));
        default ->
            tables(
                root,
                Integer.parseInt(args[1]),
                args[2].equals("range"),
                Integer.parseInt(args[3]));
      }
    } finally {
      MoreFiles.deleteRecursively(root);
    }
  }

  private static void latency(Path root) throws Exception {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 600);
      ClusterPlacement placement = group.catalog.topology().placement();
      Layout layout = CatalogTestDriver.partitioned(Scheme.hash(List.of(DataType.BIGINT), 600));
      AtomicInteger names = new AtomicInteger();
      for (int clients : List.of(1, 1, 16)) {
        measure("job of 1 file", clients, () -> s.write("t", w(0), w(1)));
        measure("read of a table", clients, () -> s.table("t"));
        measure(
            "job of 600 files",
            clients,
            () -> s.writeHashed("h" + names.incrementAndGet(), placement, layout));
      }
    }
  }

  /** The state machine alone, for a table of 600 files with more and more layouts of as many. */
  private static void secondLayouts() throws Exception {
    CatalogTestDriver driver =
        new CatalogTestDriver(new InMemoryCatalog(InstantSource.system()), 600);
    ClusterPlacement placement = driver.catalog.topology().placement();
    Layout layout = CatalogTestDriver.partitioned(Scheme.hash(List.of(DataType.BIGINT), 600));
    for (int layouts : List.of(4, 0, 1, 4)) {
      String table = "t" + UUID.randomUUID();
      driver.writeHashed(table, placement, layout);
      IntStream.range(0, layouts).forEach(i -> driver.addLayout(table, "l" + i, placement));
      measure("read for planning, %d layouts".formatted(layouts), 1, () -> driver.table(table));
      double[] inserts =
          IntStream.range(0, 5)
              .mapToDouble(_ -> millis(() -> driver.appendHashed(table, placement)))
              .sorted()
              .toArray();
      IO.println("INSERT of 600 files, %d layouts: p50 %.1f ms".formatted(layouts, inserts[2]));
    }
  }

  private static void measure(String what, int clients, Runnable operation) throws Exception {
    int seconds = 4;
    long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(seconds);
    Callable<List<Double>> client =
        () ->
            Stream.generate(() -> millis(operation))
                .takeWhile(_ -> System.nanoTime() < end)
                .toList();
    try (ExecutorService threads = Executors.newFixedThreadPool(clients)) {
      List<Double> times =
          threads.invokeAll(Collections.nCopies(clients, client)).stream()
              .flatMap(done -> done.resultNow().stream())
              .sorted()
              .toList();
      IO.println(
          "%s, %d clients: %d a second, p50 %.1f ms, p99 %.1f ms"
              .formatted(
                  what,
                  clients,
                  times.size() / seconds,
                  times.get(times.size() / 2),
                  times.get(times.size() * 99 / 100)));
    }
  }

  private static void restart(Path root) {
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, 3).found()) {
      CatalogTestDriver s = new CatalogTestDriver(group.catalog, 2);
      Runnable job = () -> s.write("t", w(0), w(1));
      for (int round = 0; round < 8; round++) {
        int leader = group.leader();
        group.stop(leader);
        double failover = millis(job);
        double rejoin =
            millis(
                () -> {
                  group.start(leader);
                  group.awaitUp();
                  job.run();
                });
        group.stop(0, 1, 2);
        double all =
            millis(
                () -> {
                  group.start(0, 1, 2);
                  job.run();
                });
        group.awaitUp();
        IO.println(
            "to the next job: leader lost %.0f ms, one rejoins %.0f ms, all start %.0f ms"
                .formatted(failover, rejoin, all));
      }
    }
  }

  private static void tables(Path root, int count, boolean ownBounds, int members)
      throws IOException {
    Path backup = root.resolve("backup");
    build(count, ownBounds, backup);
    int[] all = IntStream.range(0, members).toArray();
    try (InProcessCatalogGroup group = new InProcessCatalogGroup(root, members)) {
      CatalogServer.restore(backup, group.config(0, true));
      IO.println("start from a backup: %.0f ms".formatted(millis(group::found)));
      IO.println("backup: %.0f ms".formatted(millis(() -> group.catalog.backUp(backup))));
      group.stop(all);
      IO.println(
          "restart: %.0f ms"
              .formatted(
                  millis(
                      () -> {
                        group.start(all);
                        group.catalog.tables(List.of("t0")).get("t0");
                      })));
      IO.println("heap after restart: %d MB".formatted(heapMegabytes()));
      if (members > 1) {
        group.stop(1);
        group.wipe(1);
        group.start(1);
        IO.println("an emptied member is up: %.0f ms".formatted(millis(group::awaitUp)));
      }
    }
  }

  private static void build(int count, boolean ownBounds, Path backup) throws IOException {
    CatalogState state = new CatalogState();
    CatalogTestDriver s =
        new CatalogTestDriver(
            new Catalog() {
              @Override
              public <R> R call(CatalogRequest<R> request) {
                return request instanceof CatalogCommand<R> command
                    ? state.apply(command, CatalogTime.exactly(0), CAPACITY)
                    : state.read((CatalogRead<R>) request);
              }
            },
            600);
    ClusterPlacement placement = s.catalog.topology().placement();
    var byId = new Routing.Range(List.of(DataType.BIGINT), List.of(SortDirection.ASC));
    for (int i = 0; i < count; i++) {
      long first = i;
      Scheme scheme =
          ownBounds
              ? Scheme.of(
                  byId,
                  LongStream.range(1, 600)
                      .mapToObj(bound -> RoutingPoint.of(new Value.Whole(first + 100_000 * bound)))
                      .toList())
              : Scheme.of(Routing.hash(List.of(DataType.BIGINT)), placement.sliceBounds());
      s.writeHashed("t" + i, placement, CatalogTestDriver.partitioned(scheme));
    }
    IO.println("heap: %d MB".formatted(heapMegabytes()));
    IO.println(
        "accepted: %d MB of a capacity of %d MB"
            .formatted(state.usedBytes() >> 20, CAPACITY >> 20));
    Runnable survey = () -> s.catalog.call(new CatalogQuery.FindRepairs(1000));
    IO.println(
        "survey for repair: %.0f ms, again %.0f ms".formatted(millis(survey), millis(survey)));
    IO.println(
        "a worker joins on an empty disk: %.0f ms"
            .formatted(millis(() -> s.join(CatalogTestDriver.spec(0, "m0"), List.of()))));
    IO.println("taking an image: %.0f ms".formatted(millis(state::image)));
    long started = System.nanoTime();
    CatalogImageFile.write(state.image(), backup);
    IO.println(
        "writing it: %d ms, %d MB"
            .formatted((System.nanoTime() - started) / 1_000_000, Files.size(backup) >> 20));
  }

  private static double millis(Runnable operation) {
    long started = System.nanoTime();
    operation.run();
    return (System.nanoTime() - started) / 1e6;
  }

  private static long heapMegabytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20;
  }
}
