package io.stowage.bench;

import com.google.common.io.Closer;
import io.stowage.bench.contest.Contestant;
import io.stowage.bench.contest.Entry;
import io.stowage.bench.night.Answers;
import io.stowage.bench.night.Night;
import io.stowage.bench.reference.Scratch;
import io.stowage.bench.spark.SparkOnLoopback;
import io.stowage.bench.systems.DuckDbOnParquet;
import io.stowage.bench.systems.LocalCluster;
import io.stowage.bench.systems.StowageOverJdbc;
import io.stowage.bench.systems.SystemUnderTest;
import io.stowage.bench.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Starts and loads the systems of a run, and stops them. Stowage's planners share one cluster. */
final class Lineup implements AutoCloseable {
  private final Run run;
  private final Machines machines;
  private final Workload workload;
  private final Closer opened = Closer.create();
  private final Path scratch;
  private final LocalCluster local;
  private List<URI> coordinators = List.of();

  Lineup(Run run, Workload workload) {
    this.run = run;
    this.machines = run.machines;
    this.workload = workload;
    scratch = own(Scratch.in(run.scratchParent)).folder();
    Path folder = Objects.requireNonNullElse(machines.dir, scratch.resolve("cluster"));
    local = own(new LocalCluster(machines.launcher, folder));
  }

  List<Entry> enter(List<Contestant> contestants)
      throws SQLException, IOException, InterruptedException {
    Answers answers = own(new Answers(workload.tables(), scratch));
    List<Entry> entries = new ArrayList<>();
    for (Contestant contestant : contestants) {
      boolean loaded = contestant.isStowage() && (machines.noLoad || !coordinators.isEmpty());
      SystemUnderTest system = own(start(contestant));
      Night night = new Night(system, answers, run.concurrency, progress(contestant));
      if (!loaded) {
        night.load(workload.tables());
      }
      entries.add(new Entry(contestant, night, processes(contestant, system)));
    }
    return entries;
  }

  private SystemUnderTest start(Contestant contestant) throws SQLException, IOException {
    return switch (contestant) {
      case AWARE, BLIND, NAIVE -> new StowageOverJdbc(coordinators(), contestant.planner());
      case SPARK -> new SparkOnLoopback(machines.spark(run.scale, run.concurrency), scratch);
      case DUCKDB ->
          new DuckDbOnParquet(
              scratch, machines.duckDbThreads(run.concurrency), machines.duckDbSettings);
    };
  }

  private List<URI> coordinators() throws IOException {
    if (coordinators.isEmpty()) {
      if (!machines.namesRunningCluster()) {
        local.start(machines.clusterOptions());
      }
      coordinators = isRemote() ? Objects.requireNonNull(machines.urls) : local.urls();
    }
    return coordinators;
  }

  private List<ProcessHandle> processes(Contestant contestant, SystemUnderTest system)
      throws IOException {
    if (contestant.isStowage()) {
      return isRemote() ? List.of() : local.processes();
    }
    return system instanceof SparkOnLoopback spark
        ? spark.processes()
        : List.of(ProcessHandle.current());
  }

  private boolean isRemote() {
    return machines.dir == null && machines.urls != null;
  }

  private Consumer<String> progress(Contestant contestant) {
    String prefix = run.contestants == null ? "" : contestant + ": ";
    return line -> run.command.commandLine().getErr().println(prefix + line);
  }

  private <T extends AutoCloseable> T own(T resource) {
    opened.register(
        () -> {
          try {
            resource.close();
          } catch (Exception e) {
            throw new IOException(e.getMessage(), e);
          }
        });
    return resource;
  }

  /** In the reverse order of opening. */
  @Override
  public void close() throws IOException {
    opened.close();
  }
}
