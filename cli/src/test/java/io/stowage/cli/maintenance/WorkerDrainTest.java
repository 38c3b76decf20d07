package io.stowage.cli.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.InMemoryCatalog;
import io.stowage.catalog.job.JobMetrics;
import io.stowage.catalog.job.JobReadWriteSet;
import io.stowage.catalog.job.JobRecord;
import io.stowage.catalog.job.JobSubmission;
import io.stowage.catalog.job.SubmissionFingerprint;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.node.CoordinatorId;
import io.stowage.catalog.node.WorkerSpec;
import io.stowage.catalog.reply.SubmitReply;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.JobCatalogCommand;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.request.ReplicaCatalogCommand;
import io.stowage.catalog.request.ReplicaReport;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.Field;
import io.stowage.model.table.FileId;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.protocol.rpc.NodeAddress;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WorkerDrainTest {
  private static final WorkerId DRAINED = new WorkerId("w0");
  private static final WorkerId OTHER = new WorkerId("w1");

  private final Catalog catalog = new InMemoryCatalog(InstantSource.system());

  @Test
  void waitsForAJobThatBeganBeforeItAndThenForThatJobsFiles() {
    JobRecord job = startAWriteOnThreeWorkers();
    long attempt = job.liveAttempt().orElseThrow().number();
    var file =
        new DataFile(
            new FileId(attempt, 0, 0), RoutingInterval.ALL, 0, 1, 9, 0, List.of(DRAINED, OTHER));
    var empty =
        TableChange.TableContents.empty(
            List.of(new Field("n", DataType.BIGINT)),
            new Layout(new TablePartitioning.Unpartitioned(1), List.of()));
    TableChange change = new TableChange.Create(empty).withFiles(List.of(file));
    long incarnation = catalog.topology().worker(DRAINED).orElseThrow().incarnation();
    var moved = new ReplicaReport(DRAINED, incarnation, attempt, List.of(file.id()));
    Iterator<CatalogCommand<?>> meanwhile =
        List.<CatalogCommand<?>>of(
                new JobCatalogCommand.Commit(job.id(), attempt, change, Map.of(), JobMetrics.NONE),
                new ReplicaCatalogCommand.DropDamagedReplicas(List.of(moved)))
            .iterator();

    WorkerDrain drain = new WorkerDrain(catalog, DRAINED);
    drain.begin();
    List<String> progress = new ArrayList<>();
    drain.await(
        line -> {
          progress.add(line);
          catalog.call(meanwhile.next());
        });
    assertThat(progress)
        .containsExactly("waiting for job 1, which may be writing to it", "1 files to go");

    catalog.call(new MembershipCatalogCommand.DeclareWorkerDead(DRAINED, incarnation));
    assertThat(catalog.call(new CatalogQuery.CountRevokedByWorker())).containsEntry(DRAINED, 1L);
    assertThat(drain.tryConfirmEmptied()).isFalse();
  }

  @Test
  void aWorkerWithNothingToDeleteIsEmptiedAtOnce() {
    var _ = startAWriteOnThreeWorkers();
    WorkerDrain drain = new WorkerDrain(catalog, DRAINED);
    drain.begin();
    assertThat(drain.tryConfirmEmptied()).isTrue();
  }

  private JobRecord startAWriteOnThreeWorkers() {
    CoordinatorId coordinator =
        catalog.call(
            new MembershipCatalogCommand.RegisterCoordinator(
                "c", NodeAddress.loopback(1), "m", "c"));
    for (int i = 0; i < 3; i++) {
      var spec =
          new WorkerSpec(
              new WorkerId("w" + i), NodeAddress.loopback(2 + i), "m" + i, "", 1, 1 << 30);
      long incarnation =
          catalog.call(new MembershipCatalogCommand.RegisterWorker(spec, "t")).incarnation();
      catalog.call(new MembershipCatalogCommand.ReportInventory(spec.id(), incarnation, List.of()));
    }
    var submission =
        new JobSubmission(
            "job",
            coordinator,
            Optional.empty(),
            SubmissionFingerprint.NONE,
            "admin",
            0,
            "write",
            List.of(),
            false,
            Map.of(),
            Optional.empty(),
            Optional.empty());
    var plan = new JobReadWriteSet(List.of(), Optional.of("t"));
    return ((SubmitReply.Recorded)
            catalog.call(new JobCatalogCommand.Submit(submission, Optional.of(plan))))
        .job();
  }
}
