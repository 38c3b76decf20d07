package io.stowage.protocol.remote;

import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.WorkerCordonApi;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.wire.MembershipProto.CordonChange;
import io.stowage.protocol.wire.MembershipProto.CordonProgress;
import io.stowage.protocol.wire.PlanProto.Nothing;
import java.time.Duration;

/** The RPC client of a worker's {@link WorkerCordonApi}, and the service that it calls. */
public final class WorkerCordonRpc implements WorkerCordonApi {
  private static final Duration DEADLINE = Duration.ofSeconds(20);

  private static final RpcMethod<CordonChange, Nothing> SET =
      RpcMethod.of("set", CordonChange.parser(), Nothing.parser());
  private static final RpcMethod<Nothing, CordonProgress> PROGRESS =
      RpcMethod.of("progress", Nothing.parser(), CordonProgress.parser());

  private final RpcStub stub;

  public WorkerCordonRpc(RpcTransport transport, WorkerId worker, NodeAddress address) {
    stub = new RpcStub(transport, address, serviceOf(worker));
  }

  public static RpcService serve(WorkerId worker, WorkerCordonApi own) {
    return new RpcService(serviceOf(worker))
        .answers(
            SET,
            request -> {
              own.setCordoned(request.getCordoned());
              return Nothing.getDefaultInstance();
            })
        .answers(
            PROGRESS,
            _ -> {
              Progress progress = own.progress();
              return CordonProgress.newBuilder()
                  .setCordoned(progress != Progress.NOT_CORDONED)
                  .setMayStop(progress == Progress.MAY_STOP)
                  .build();
            });
  }

  @Override
  public void setCordoned(boolean cordoned) {
    stub.call(SET, CordonChange.newBuilder().setCordoned(cordoned).build(), DEADLINE);
  }

  @Override
  public Progress progress() {
    CordonProgress answer = stub.call(PROGRESS, Nothing.getDefaultInstance(), DEADLINE);
    if (!answer.getCordoned()) {
      return Progress.NOT_CORDONED;
    }
    return answer.getMayStop() ? Progress.MAY_STOP : Progress.NEEDED;
  }

  private static String serviceOf(WorkerId worker) {
    return "the cordon of " + worker.name();
  }
}
