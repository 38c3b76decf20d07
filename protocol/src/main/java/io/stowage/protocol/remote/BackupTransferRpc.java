package io.stowage.protocol.remote;

import io.stowage.model.external.Location;
import io.stowage.model.table.WorkerId;
import io.stowage.protocol.link.BackupTransferApi;
import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.rpc.RpcMethod;
import io.stowage.protocol.rpc.RpcService;
import io.stowage.protocol.rpc.RpcStub;
import io.stowage.protocol.rpc.RpcTransport;
import io.stowage.protocol.wire.BackupProto.BackupTransfer;
import io.stowage.protocol.wire.BackupProto.Transferred;
import io.stowage.protocol.wire.TableMessageCodec;
import java.time.Duration;
import java.util.List;

/** The RPC client of a worker's {@link BackupTransferApi}, and the service that it calls. */
public final class BackupTransferRpc implements BackupTransferApi {
  private static final Duration DEADLINE = Duration.ofMinutes(2);

  /** The deadline grows by a second for so many bytes. */
  private static final long SLOWEST_BYTES_PER_SECOND = 256 << 10;

  /** A damaged copy is read, sent, and read again. */
  private static final int MOST_PASSES = 3;

  private static final RpcMethod<BackupTransfer, Transferred> UPLOAD =
      RpcMethod.of("upload", BackupTransfer.parser(), Transferred.parser());
  private static final RpcMethod<BackupTransfer, Transferred> DOWNLOAD =
      RpcMethod.of("download", BackupTransfer.parser(), Transferred.parser());

  private final RpcStub stub;

  public BackupTransferRpc(RpcTransport transport, WorkerId worker, NodeAddress address) {
    stub = new RpcStub(transport, address, serviceOf(worker));
  }

  public static RpcService serve(WorkerId worker, BackupTransferApi own) {
    return new RpcService(serviceOf(worker))
        .answers(
            UPLOAD,
            request ->
                Transferred.newBuilder()
                    .setSent(own.upload(locationOf(request), filesOf(request)))
                    .build())
        .answers(
            DOWNLOAD,
            request -> {
              own.download(locationOf(request), filesOf(request));
              return Transferred.getDefaultInstance();
            });
  }

  @Override
  public int upload(Location backup, List<BackupFile> files) {
    return call(UPLOAD, backup, files).getSent();
  }

  @Override
  public void download(Location backup, List<BackupFile> files) {
    var _ = call(DOWNLOAD, backup, files);
  }

  private Transferred call(
      RpcMethod<BackupTransfer, Transferred> method, Location backup, List<BackupFile> files) {
    var request = BackupTransfer.newBuilder().setUrl(backup.url()).putAllOptions(backup.options());
    for (BackupFile copy : files) {
      request.addFiles(
          BackupTransfer.BackupFile.newBuilder()
              .setFile(TableMessageCodec.encode(copy.file().withoutHolders()))
              .setUrl(copy.url()));
    }
    long bytes = files.stream().mapToLong(copy -> copy.file().size()).sum();
    return stub.call(
        method,
        request.build(),
        DEADLINE.plusSeconds(MOST_PASSES * bytes / SLOWEST_BYTES_PER_SECOND));
  }

  private static Location locationOf(BackupTransfer request) {
    return new Location("backup", request.getUrl(), request.getOptionsMap());
  }

  private static List<BackupFile> filesOf(BackupTransfer request) {
    return request.getFilesList().stream()
        .map(copy -> new BackupFile(TableMessageCodec.decode(copy.getFile()), copy.getUrl()))
        .toList();
  }

  private static String serviceOf(WorkerId worker) {
    return "the backups of " + worker.name();
  }
}
