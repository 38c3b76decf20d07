package io.stowage.protocol.remote;

import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.wire.CatalogProto.BackupPosition;
import io.stowage.protocol.wire.CatalogProto.CatalogCall;
import io.stowage.protocol.wire.CatalogProto.CatalogReply;
import io.stowage.protocol.wire.CatalogProto.CoordinatorAddresses;
import io.stowage.protocol.wire.CatalogProto.MemberStatus;
import io.stowage.protocol.wire.PlanProto.Nothing;

/** The RPC methods that a catalog member serves to coordinators, workers and operators. */
public final class CatalogRpcMethods {
  public static final String SERVICE = "the catalog's member";

  public static final RpcMethod<CatalogCall, CatalogReply> CALL =
      RpcMethod.of("call", CatalogCall.parser(), CatalogReply.parser());

  /** Returns a chunk of a backup of the leader's state. The chunk after the last is empty. */
  public static final RpcMethod<BackupPosition, CatalogReply> BACKUP =
      RpcMethod.of("backup", BackupPosition.parser(), CatalogReply.parser());

  public static final RpcMethod<Nothing, MemberStatus> DESCRIBE =
      RpcMethod.of("describe", Nothing.parser(), MemberStatus.parser());

  /**
   * Lists the coordinators, for a worker that knows only its seeds. A member without a leader lists
   * none.
   */
  public static final RpcMethod<Nothing, CoordinatorAddresses> LIST_COORDINATORS =
      RpcMethod.of("list coordinators", Nothing.parser(), CoordinatorAddresses.parser());

  private CatalogRpcMethods() {}
}
