package io.stowage.acceptance.fuzz.testbed;

import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.job.JobFilter;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.node.RegisteredWorker;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.coordinator.lifecycle.JobService;
import io.stowage.coordinator.lifecycle.JobServiceOptions;
import io.stowage.coordinator.membership.ClusterView;
import io.stowage.coordinator.node.LoginAccountLookup;
import io.stowage.coordinator.replay.CommandRecorder;
import io.stowage.coordinator.reply.StatementReply;
import io.stowage.coordinator.request.JobSettings;
import io.stowage.coordinator.session.ClientSession;
import io.stowage.gateway.login.ClientTlsPolicy;
import io.stowage.gateway.login.LoginAccounts;
import io.stowage.gateway.server.ConnectionLimits;
import io.stowage.gateway.server.PostgresProtocolServer;
import io.stowage.model.access.UserIdentity;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.security.TlsKeyring;
import io.stowage.worker.local.InProcessEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** The real catalog and coordinator without sockets, and one superuser's session on them. */
public final class InProcessCoordinator implements AutoCloseable {
  private volatile Duration skipped = Duration.ZERO;
  private final InMemoryCatalog catalog =
      new InMemoryCatalog(() -> Instant.now().plus(skipped), CommandRecorder.ifAskedFor());
  private final JobService jobs;
  private final ClientSession session;

  /** Registers these workers of the engine, and keeps its own files in the folder. */
  public InProcessCoordinator(InProcessEngine engine, List<WorkerSpec> workers, Path folder) {
    for (WorkerSpec spec : workers) {
      RegisteredWorker joining =
          catalog.call(new MembershipCatalogCommand.RegisterWorker(spec, spec.id().name()));
      catalog.call(
          new MembershipCatalogCommand.ReportInventory(
              spec.id(), joining.incarnation(), List.of()));
    }
    ClusterView view =
        new ClusterView(
            catalog,
            () ->
                new MembershipCatalogCommand.RegisterCoordinator(
                    "c", NodeAddress.loopback(1), "c", "c"),
            _ -> {});
    view.refresh();
    JobServiceOptions options =
        new JobServiceOptions(JobServiceOptions.DEFAULT_MAX_QUEUED, folder, Duration.ofSeconds(1));
    jobs = new JobService(catalog, view, Map.of(JobSettings.NATIVE, engine), options);
    session = new ClientSession(UserIdentity.ADMIN, jobs);
    session.set("statement_timeout", "120s");
  }

  /** Puts the catalog's clock forward. */
  public void skip(Duration time) {
    skipped = skipped.plus(time);
  }

  /** Serves PostgreSQL's protocol on a free port, to the user admin with this password. */
  public PostgresProtocolServer listen(String password) {
    TlsKeyring plain = TlsKeyring.generate(false);
    return PostgresProtocolServer.start(
        NodeAddress.loopback(0),
        false,
        new LoginAccounts(password, new UUID(0, 0), new LoginAccountLookup(catalog)::accountOf),
        new ClientTlsPolicy(
            () -> plain, new ClientTlsPolicy.Options(List.of(), Optional.empty(), false), true),
        user -> new ClientSession(user, jobs),
        ConnectionLimits.DEFAULT);
  }

  public void set(String setting, String value) {
    session.set(setting, value);
  }

  public StatementReply execute(String sql) {
    return session.execute(session.parse(sql).getFirst(), List.of());
  }

  public <R> R read(CatalogQuery<R> query) {
    return catalog.call(query);
  }

  /** What the catalog recorded of the latest job. */
  public JobMetrics lastJob() {
    return read(new CatalogQuery.ListJobs(JobFilter.ALL, true, false, 1)).getFirst().metrics();
  }

  @Override
  public void close() {
    try (jobs) {
      session.close();
    }
  }
}
