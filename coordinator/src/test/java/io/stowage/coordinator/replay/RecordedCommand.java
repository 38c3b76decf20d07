package io.stowage.coordinator.replay;

import static java.nio.file.StandardOpenOption.APPEND;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * An encoded command, and what the member that recorded it made of it.
 *
 * @param rejection empty if there is a reply
 * @param image the state afterwards, or empty if it was not recorded
 */
record RecordedCommand(
    ByteString command,
    long millis,
    long capacity,
    ByteString reply,
    String rejection,
    ByteString image) {
  void appendTo(Path log) throws IOException {
    try (OutputStream file = Files.newOutputStream(log, APPEND)) {
      CodedOutputStream out = CodedOutputStream.newInstance(file);
      out.writeBytesNoTag(command);
      out.writeInt64NoTag(millis);
      out.writeInt64NoTag(capacity);
      out.writeBytesNoTag(reply);
      out.writeStringNoTag(rejection);
      out.writeBytesNoTag(image);
      out.flush();
    }
  }

  static List<RecordedCommand> readAll(Path log) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(Files.readAllBytes(log));
    List<RecordedCommand> all = new ArrayList<>();
    try {
      while (!in.isAtEnd()) {
        all.add(
            new RecordedCommand(
                in.readBytes(),
                in.readInt64(),
                in.readInt64(),
                in.readBytes(),
                in.readString(),
                in.readBytes()));
      }
    } catch (InvalidProtocolBufferException _) {
      // A thread that has outlived its test is writing the last one.
    }
    return all;
  }
}
