package io.stowage.cli.node;

import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import io.prometheus.metrics.model.snapshots.Labels;
import io.stowage.coordinator.activity.EndedJobTotals;
import io.stowage.coordinator.membership.WorkerCondition;
import io.stowage.coordinator.node.CoordinatorConfig;
import io.stowage.coordinator.node.CoordinatorNode;
import io.stowage.coordinator.node.CoordinatorStatistics;
import io.stowage.gateway.console.WebConsoleServer;
import io.stowage.gateway.http.WebResponse;
import io.stowage.gateway.login.ClientTlsPolicy;
import io.stowage.gateway.login.DirectoryLogin;
import io.stowage.gateway.login.LoginAccounts;
import io.stowage.gateway.login.UserDirectory;
import io.stowage.gateway.server.ConnectionLimits;
import io.stowage.gateway.server.PostgresProtocolServer;
import io.stowage.model.stage.TaskCounters;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.disk.OwnerOnlyFiles;
import io.stowage.protocol.rpc.ClusterSecrets;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs a coordinator, and the gateway in front of it. */
record CoordinatorNodeRunner(
    CoordinatorNode coordinator, PostgresProtocolServer gateway, NightMetrics nights)
    implements RunningNode {

  static RunningNode start(NodeLaunchSpec node, ClusterSecrets secrets) throws IOException {
    ClientTlsPolicy tls = clientTls(node, secrets);
    Optional<UserDirectory> directory = node.sqlTls().ldap().map(UserDirectory::ldap);
    CoordinatorNode coordinator =
        CoordinatorNode.start(
            new CoordinatorConfig(
                node.name(),
                node.listen(),
                node.advertise(),
                node.seeds(),
                node.machine(),
                node.data(),
                secrets,
                node.maxQueued(),
                Duration.ofSeconds(node.copyDeadlineSeconds()),
                node.layoutBudgetPercent()));
    LoginAccounts accounts =
        new LoginAccounts(
            secrets.adminPassword(),
            secrets.clusterId(),
            coordinator::accountOf,
            directory.map(ldap -> new DirectoryLogin(ldap, coordinator::admit)));
    PostgresProtocolServer gateway =
        PostgresProtocolServer.start(
            node.sql().orElseThrow(),
            node.guardedPorts().isPresent(),
            accounts,
            tls,
            coordinator::session,
            ConnectionLimits.DEFAULT);
    if (node.sqlSocket().isPresent()) {
      Path socket = node.sqlSocket().get();
      var _ = OwnerOnlyFiles.folder(socket.resolveSibling(""));
      gateway.alsoListenOn(socket);
    }
    return new CoordinatorNodeRunner(coordinator, gateway, new NightMetrics(coordinator::catalog));
  }

  private static ClientTlsPolicy clientTls(NodeLaunchSpec node, ClusterSecrets secrets) {
    NodeAddress sql = node.sql().orElseThrow();
    List<String> hosts =
        Stream.concat(
                node.sqlTls().hosts().stream(),
                Stream.of(
                    sql.host(), node.advertise().host(), node.machine(), "localhost", "127.0.0.1"))
            .map(host -> host.replaceAll("[\\[\\]]", ""))
            .filter(host -> host.matches("[\\w.:*-]+"))
            .distinct()
            .toList();
    return new ClientTlsPolicy(
        secrets.keyring(),
        new ClientTlsPolicy.Options(hosts, node.sqlTls().certificate(), node.sqlTls().optional()),
        // The directory's users need TLS wherever they are.
        sql.isLoopback() && node.sqlTls().ldap().isEmpty());
  }

  /** A coordinator serves the console and the job API beside its health and metrics. */
  @Override
  public void serveHttp(NodeAddress address, BooleanSupplier health, Supplier<String> metrics) {
    var _ =
        new WebConsoleServer(
            address,
            gateway,
            Map.of(
                "/health",
                () -> health(health.getAsBoolean()),
                "/metrics",
                () -> WebResponse.text(HTTP_OK, metrics.get())),
            InstantSource.system());
  }

  @Override
  public void addMetrics(PrometheusMetrics metrics) {
    coordinator.statistics().ifPresent(statistics -> addMetrics(metrics, statistics));
    if (coordinator.isUp()) {
      nights.addTo(metrics);
    }
  }

  private static void addMetrics(PrometheusMetrics metrics, CoordinatorStatistics now) {
    EndedJobTotals ended = now.ended();
    TaskCounters counters = ended.counters();
    metrics.gauge("stowage_jobs_running", "Jobs that have been admitted.", now.runningJobs());
    metrics.gauge("stowage_jobs_queued", "Jobs that wait for admission.", now.queuedJobs());
    metrics.counter("stowage_jobs_total", "Jobs that have ended.", "state", ended.jobs());
    metrics.counter(
        "stowage_job_queued_seconds_total", "Time in the queue.", ended.queuedMs() / 1e3);
    metrics.counter(
        "stowage_job_planning_seconds_total", "Time spent planning.", ended.planningMs() / 1e3);
    metrics.counter(
        "stowage_job_running_seconds_total", "Time spent running.", ended.runningMs() / 1e3);
    metrics.add(now.jobTimes());
    metrics.counter("stowage_job_retries_total", "Repeated tasks and attempts.", ended.retries());
    metrics.counter(
        "stowage_shuffled_bytes_total", "Bytes through exchanges.", counters.shuffledBytes());
    metrics.counter(
        "stowage_naive_bytes_total", "What the naive plans would shuffle.", ended.naiveBytes());
    metrics.counter("stowage_replica_bytes_total", "Copies of outputs.", counters.replicaBytes());
    metrics.counter(
        "stowage_spilled_bytes_total", "Bytes spilled to disk.", counters.spilledBytes());
    metrics.gauge(
        "stowage_workers_registered", "Workers in any state.", now.topology().workers().size());
    metrics.gauge("stowage_workers_up", "Workers that take tasks.", now.topology().up().size());
    metrics.gauge(
        "stowage_repairs_running", "Copies that repair has started.", now.repairsUnderWay());
    addWorkerMetrics(metrics, now.workers());
  }

  private static void addWorkerMetrics(
      PrometheusMetrics metrics, Map<WorkerId, WorkerCondition> workers) {
    Map<Labels, Double> speeds = new HashMap<>();
    Map<Labels, Double> states = new HashMap<>();
    workers.forEach(
        (worker, condition) -> {
          Labels name = Labels.of("worker", worker.name());
          speeds.put(name, condition.speed());
          states.put(
              name.merge(
                  Labels.of("health", condition.label(), "cause", condition.cause().orElse(""))),
              1.0);
        });
    metrics.gauge("stowage_worker_speed", "Each worker's speed, where 1 is typical.", speeds);
    metrics.gauge("stowage_worker_health", "1 for each worker's present health.", states);
  }

  private static WebResponse health(boolean up) {
    return up
        ? WebResponse.text(HTTP_OK, NodeHealthState.UP + "\n")
        : WebResponse.text(HTTP_UNAVAILABLE, NodeHealthState.JOINING + "\n");
  }

  @Override
  public boolean isUp() {
    return coordinator.isUp();
  }

  @Override
  public void close() {
    gateway.close();
    coordinator.close();
  }
}
