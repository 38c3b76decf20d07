package io.stowage.coordinator.work;

import io.stowage.catalog.access.Need;
import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.node.Worker;
import io.stowage.catalog.placement.Copyset;
import io.stowage.catalog.placement.Topology;
import io.stowage.catalog.reply.TablesRead;
import io.stowage.catalog.request.Query.ReadTables;
import io.stowage.coordinator.run.Limits;
import io.stowage.coordinator.system.SystemTables;
import io.stowage.coordinator.tiling.Unavailable;
import io.stowage.model.access.Principal;
import io.stowage.model.error.SqlState;
import io.stowage.model.layout.Cluster;
import io.stowage.model.plan.Query;
import io.stowage.model.table.Field;
import io.stowage.model.table.Table;
import io.stowage.model.table.Tables;
import io.stowage.optimizer.Optimizer;
import io.stowage.optimizer.Settings;
import io.stowage.sql.bind.Binder;
import io.stowage.sql.bind.PlanSize;
import io.stowage.sql.statement.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/**
 * The tables and the topology that a statement is planned against.
 *
 * @param now the job's current time, which stays the same through all its attempts
 */
public record Snapshot(Tables tables, Topology topology, Instant now, Principal user) {
  /** How many jobs a plan expects to share a worker's memory with, itself included. */
  private static final int JOBS_SHARING_A_WORKER = 4;

  /**
   * Reads the tables that a statement names, in at most one call. Throws unless the user has the
   * required privileges.
   *
   * @param topologies gives a topology of at least the given version
   */
  public static Snapshot read(
      Statement statement,
      Principal user,
      Instant now,
      Catalog catalog,
      LongFunction<Topology> topologies) {
    List<Need> needs = Needs.of(statement);
    TablesRead read =
        needs.isEmpty() ? new TablesRead(List.of(), 0) : catalog.call(new ReadTables(user, needs));
    Tables stored = Tables.of(read.tables());
    return new Snapshot(
        name -> stored.find(name).or(() -> SystemTables.find(name)),
        topologies.apply(read.topologyVersion()),
        now,
        user);
  }

  public Binder binder() {
    return new Binder(tables, cluster(), now, user.name());
  }

  /** The fields in each line of the input of a COPY FROM or a CREATE TABLE FROM. */
  public List<Field> inputFields(Statement statement) {
    if (statement instanceof Statement.CopyIn copy) {
      return binder().positions(copy).stream().map(tables.get(copy.table()).fields()::get).toList();
    }
    return ((Statement.CreateTableFrom) statement).definition().fields();
  }

  Cluster cluster() {
    return topology.cluster(JOBS_SHARING_A_WORKER);
  }

  /** The same, with this table in place of any of its name. */
  Snapshot with(Table table) {
    return new Snapshot(
        name -> name.equals(table.name()) ? Optional.of(table) : tables.find(name),
        topology,
        now,
        user);
  }

  Plan plan(Query query, Settings settings) {
    Cluster cluster = cluster();
    PlanSize.check(query, cluster);
    return new Plan(
        new Optimizer(tables, cluster, settings).plan(query),
        settings,
        Limits.of(cluster.workerMemory()));
  }

  void requireWorker() {
    if (topology.workers().values().stream().noneMatch(Worker::serves)) {
      throw new Unavailable(
          SqlState.INSUFFICIENT_RESOURCES, "no worker is up; start one and try again");
    }
  }

  void requireTwoMachines(String table) {
    long machines =
        topology.up().stream().map(worker -> worker.spec().machine()).distinct().count();
    if (machines < Copyset.SAFE_COPIES) {
      throw new Unavailable(
          SqlState.INSUFFICIENT_RESOURCES,
          "table \"%s\" must be written to two machines, but workers are up on %d; start more and try again"
              .formatted(table, machines));
    }
  }
}
