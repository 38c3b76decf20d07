package io.stowage.protocol.remote;

import io.stowage.protocol.link.CoordinatorActivityApi;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.wire.ActivityMessageCodec;
import io.stowage.protocol.wire.ActivityProto;
import io.stowage.protocol.wire.PlanProto.Nothing;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * The RPC client of another coordinator's {@link CoordinatorActivityApi}, and the service that it
 * calls.
 */
public final class CoordinatorActivityRpc implements CoordinatorActivityApi {
  private static final String SERVICE = "the coordinator's activity";

  /**
   * A query of a system table waits no longer than this for a coordinator that is paused or cut
   * off.
   */
  private static final Duration DEADLINE = Duration.ofSeconds(1);

  private static final RpcMethod<Nothing, ActivityProto.JobActivities> JOBS =
      RpcMethod.of("jobs", Nothing.parser(), ActivityProto.JobActivities.parser());
  private static final RpcMethod<Nothing, ActivityProto.JobIds> JOBS_WITH_PLANS =
      RpcMethod.of("jobs with plans", Nothing.parser(), ActivityProto.JobIds.parser());
  private static final RpcMethod<Nothing, ActivityProto.JobIds> DELIVERING_JOBS =
      RpcMethod.of("delivering jobs", Nothing.parser(), ActivityProto.JobIds.parser());
  private static final RpcMethod<ActivityProto.PlanRequest, ActivityProto.PlanJson> PLAN =
      RpcMethod.of("plan", ActivityProto.PlanRequest.parser(), ActivityProto.PlanJson.parser());
  private static final RpcMethod<Nothing, ActivityProto.RepairActivities> REPAIRS =
      RpcMethod.of("repairs", Nothing.parser(), ActivityProto.RepairActivities.parser());

  private final RpcStub stub;

  public CoordinatorActivityRpc(RpcTransport transport, NodeAddress address) {
    stub = new RpcStub(transport, address, SERVICE);
  }

  public static RpcService serve(CoordinatorActivityApi own) {
    return new RpcService(SERVICE)
        .answers(JOBS, _ -> ActivityMessageCodec.encodeJobs(own.jobs()))
        .answers(
            JOBS_WITH_PLANS,
            _ -> ActivityProto.JobIds.newBuilder().addAllJobs(own.jobsWithPlans()).build())
        .answers(
            PLAN,
            it ->
                ActivityProto.PlanJson.newBuilder()
                    .setJson(own.plan(it.getJob(), it.getReadsAll()).orElse(""))
                    .build())
        .answers(
            DELIVERING_JOBS,
            _ -> ActivityProto.JobIds.newBuilder().addAllJobs(own.deliveringJobs()).build())
        .answers(REPAIRS, _ -> ActivityMessageCodec.encodeRepairs(own.repairs()));
  }

  @Override
  public List<JobActivity> jobs() {
    return ActivityMessageCodec.decode(stub.call(JOBS, Nothing.getDefaultInstance(), DEADLINE));
  }

  @Override
  public List<Long> deliveringJobs() {
    return stub.call(DELIVERING_JOBS, Nothing.getDefaultInstance(), DEADLINE).getJobsList();
  }

  @Override
  public List<Long> jobsWithPlans() {
    return stub.call(JOBS_WITH_PLANS, Nothing.getDefaultInstance(), DEADLINE).getJobsList();
  }

  @Override
  public Optional<String> plan(long job, boolean readsAll) {
    var request = ActivityProto.PlanRequest.newBuilder().setJob(job).setReadsAll(readsAll).build();
    return Optional.of(stub.call(PLAN, request, DEADLINE).getJson())
        .filter(json -> !json.isEmpty());
  }

  @Override
  public List<RepairActivity> repairs() {
    return ActivityMessageCodec.decode(stub.call(REPAIRS, Nothing.getDefaultInstance(), DEADLINE));
  }
}
