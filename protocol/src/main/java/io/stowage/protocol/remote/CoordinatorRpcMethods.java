package io.stowage.protocol.remote;

import io.stowage.protocol.link.CoordinatorApi;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.wire.MembershipProto;
import io.stowage.protocol.wire.PlanProto.Nothing;

/** The calls of {@link CoordinatorApi}, which says what they mean. */
final class CoordinatorRpcMethods {
  static final String SERVICE = "the coordinator";

  static final RpcMethod<MembershipProto.WorkerRegistration, MembershipProto.WorkerIncarnation>
      REGISTER =
          RpcMethod.of(
              "register",
              MembershipProto.WorkerRegistration.parser(),
              MembershipProto.WorkerIncarnation.parser());

  static final RpcMethod<MembershipProto.InventoryPage, MembershipProto.MembershipStatus>
      REPORT_INVENTORY =
          RpcMethod.of(
              "report inventory",
              MembershipProto.InventoryPage.parser(),
              MembershipProto.MembershipStatus.parser());

  static final RpcMethod<MembershipProto.Heartbeat, MembershipProto.MembershipStatus> HEARTBEAT =
      RpcMethod.of(
          "heartbeat",
          MembershipProto.Heartbeat.parser(),
          MembershipProto.MembershipStatus.parser());
  static final RpcMethod<MembershipProto.FilesAsOf, MembershipProto.DeletionVerdict> FIND_GARBAGE =
      RpcMethod.of(
          "find garbage",
          MembershipProto.FilesAsOf.parser(),
          MembershipProto.DeletionVerdict.parser());
  static final RpcMethod<MembershipProto.FilesAsOf, Nothing> CONFIRM_DISCARDED =
      RpcMethod.of("confirm discarded", MembershipProto.FilesAsOf.parser(), Nothing.parser());
  static final RpcMethod<MembershipProto.FilesAsOf, Nothing> REINSTATE =
      RpcMethod.of("reinstate", MembershipProto.FilesAsOf.parser(), Nothing.parser());
  static final RpcMethod<Nothing, MembershipProto.SilentNodeReport> CONSULT =
      RpcMethod.of("consult", Nothing.parser(), MembershipProto.SilentNodeReport.parser());

  private CoordinatorRpcMethods() {}
}
