package io.stowage.catalog.raft;

import static io.stowage.catalog.client.CatalogTestDriver.w;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.catalog.client.Catalog;
import io.stowage.catalog.client.CatalogTestDriver;
import io.stowage.catalog.job.TableChange;
import io.stowage.catalog.paging.BytePager;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogRequest;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.table.DataFile;
import io.stowage.protocol.origin.HighWaterMarkFile;
import java.io.IOError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Hands committed entries to a state machine. Like Ratis, it goes on after one has failed. */
class RatisStateMachineTest implements Catalog {
  private final Path folder;
  private final RatisStateMachine machine;
  private long nextIndex;

  RatisStateMachineTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    var applied = new HighWaterMarkFile(folder.resolve("applied"), "log");
    machine = new RatisStateMachine(new RaftSnapshotStorage(folder), folder, applied);
  }

  @AfterEach
  void stopPaging() {
    var _ = BytePager.startIn(Objects.requireNonNull(folder.getParent()));
  }

  /** The other members publish the first table, and refuse the second. */
  @Test
  void confirmsNothingAfterACommitThatItsDiskCouldNotTake() {
    var s = new CatalogTestDriver(this, 2);
    CatalogTestDriver.RunningJob first = s.start("t");
    CatalogTestDriver.RunningJob second = s.start("t");
    var _ = BytePager.startIn(folder.resolve("missing"), 0);

    assertThatThrownBy(() -> s.commit(first, tableOf(first, 1000))).isInstanceOf(IOError.class);
    assertThatThrownBy(() -> s.commit(second, tableOf(second, 1)))
        .hasCauseInstanceOf(IOError.class);
  }

  private static TableChange tableOf(CatalogTestDriver.RunningJob job, int files) {
    return new TableChange.Create(
        CatalogTestDriver.unpartitioned(
            IntStream.range(0, files)
                .mapToObj(i -> CatalogTestDriver.file(job, i, RoutingInterval.ALL, w(0), w(1)))
                .toArray(DataFile[]::new)));
  }

  @Override
  @SuppressWarnings("unchecked") // The reply is the one that the state gave to this command.
  public <R> R call(CatalogRequest<R> request) {
    byte[] bytes =
        RatisStateMachine.ENTRY.encode(
            machine.entryFor((CatalogCommand<R>) request, CatalogTime.exactly(1), 1 << 30));
    var entry =
        LogEntryProto.newBuilder()
            .setTerm(1)
            .setIndex(nextIndex++)
            .setStateMachineLogEntry(
                StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(bytes)));
    var transaction =
        TransactionContext.newBuilder()
            .setServerRole(RaftPeerRole.FOLLOWER)
            .setStateMachine(machine)
            .setLogEntry(entry.build())
            .build();
    var result = (RatisStateMachine.CommandResult) machine.applyTransaction(transaction).join();
    return (R) result.reply().get();
  }
}
