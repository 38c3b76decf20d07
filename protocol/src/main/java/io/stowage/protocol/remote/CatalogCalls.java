package io.stowage.protocol.remote;

import io.stowage.protocol.rpc.Method;
import io.stowage.protocol.wire.CatalogProto.BackupPosition;
import io.stowage.protocol.wire.CatalogProto.CatalogCall;
import io.stowage.protocol.wire.CatalogProto.CatalogReply;
import io.stowage.protocol.wire.CatalogProto.CoordinatorAddresses;
import io.stowage.protocol.wire.CatalogProto.MemberStatus;
import io.stowage.protocol.wire.PlanProto.Nothing;

/** The RPC methods that a catalog member serves to coordinators, workers and operators. */
public final class CatalogCalls {
  public static final String SERVICE = "the catalog's member";

  public static final Method<CatalogCall, CatalogReply> CALL =
      Method.of("call", CatalogCall.parser(), CatalogReply.parser());

  /** Returns a chunk of a backup of the leader's state. The chunk after the last is empty. */
  public static final Method<BackupPosition, CatalogReply> BACKUP =
      Method.of("backup", BackupPosition.parser(), CatalogReply.parser());

  public static final Method<Nothing, MemberStatus> DESCRIBE =
      Method.of("describe", Nothing.parser(), MemberStatus.parser());

  /** Lists the coordinators, for a worker that knows only its seeds. Only the leader lists any. */
  public static final Method<Nothing, CoordinatorAddresses> LIST_COORDINATORS =
      Method.of("list coordinators", Nothing.parser(), CoordinatorAddresses.parser());

  private CatalogCalls() {}
}
