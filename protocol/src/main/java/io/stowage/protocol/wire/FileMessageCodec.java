package io.stowage.protocol.wire;

import static io.stowage.protocol.wire.ValueMessageCodec.each;

import com.google.protobuf.UnsafeByteOperations;
import io.stowage.model.table.DataFile;
import io.stowage.model.table.FileId;
import io.stowage.protocol.link.FileTransferChunk;
import java.util.List;
import java.util.OptionalInt;

/** Converts lists of files, and chunks of file transfers, to protobuf messages and back. */
public final class FileMessageCodec {
  private FileMessageCodec() {}

  public static WorkerProto.Files encodeFiles(List<DataFile> files) {
    return WorkerProto.Files.newBuilder()
        .addAllFiles(each(files, TableMessageCodec::encode))
        .build();
  }

  public static List<DataFile> decode(WorkerProto.Files message) {
    return each(message.getFilesList(), TableMessageCodec::decode);
  }

  public static WorkerProto.FileIds encodeIds(List<FileId> ids) {
    return WorkerProto.FileIds.newBuilder()
        .addAllFiles(each(ids, TableMessageCodec::encode))
        .build();
  }

  public static List<FileId> decode(WorkerProto.FileIds message) {
    return each(message.getFilesList(), TableMessageCodec::decode);
  }

  public static WorkerProto.FileTransferChunk encode(FileTransferChunk chunk) {
    var message = WorkerProto.FileTransferChunk.newBuilder().addAllAbandoned(chunk.abandoned());
    for (FileTransferChunk.Part part : chunk.parts()) {
      var encoded =
          WorkerProto.FileTransferChunk.Part.newBuilder()
              .setFile(TableMessageCodec.encode(part.file()))
              .setStream(part.stream())
              .setAcknowledged(part.acknowledged())
              .setOffset(part.offset())
              .setBytes(UnsafeByteOperations.unsafeWrap(part.bytes()));
      part.checksum().ifPresent(encoded::setChecksum);
      message.addParts(part.isCompressed() ? encoded.setLength(part.length()) : encoded);
    }
    return message.build();
  }

  public static FileTransferChunk decode(WorkerProto.FileTransferChunk message) {
    return new FileTransferChunk(
        each(
            message.getPartsList(),
            part ->
                new FileTransferChunk.Part(
                    TableMessageCodec.decode(part.getFile()),
                    part.getStream(),
                    part.getAcknowledged(),
                    part.getOffset(),
                    part.hasLength() ? part.getLength() : part.getBytes().size(),
                    part.getBytes().asReadOnlyByteBuffer(),
                    part.hasChecksum() ? OptionalInt.of(part.getChecksum()) : OptionalInt.empty())),
        message.getAbandonedList());
  }
}
