package io.stowage.catalog.disk;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.stowage.catalog.codec.SampleRecordGenerator;
import io.stowage.protocol.rpc.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogMemberFolderTest {
  @Test
  void theMetadataSurvivesEncoding() {
    SampleRecordGenerator.assertRoundTrips(CatalogMemberFolder.METADATA);
  }

  @Test
  void aMemberWithoutRoomForTheSnapshotDoesNotRejoin(@TempDir Path root) throws IOException {
    NodeAddress self = NodeAddress.loopback(1);
    var owner = new CatalogMemberFolder.MemberIdentity(UUID.randomUUID(), List.of(self), self);
    try (CatalogMemberFolder folder = CatalogMemberFolder.open(root, owner)) {
      folder.requireWritable(1000);
      assertThatThrownBy(() -> folder.requireWritable(1L << 60)).hasMessageContaining("no room");
    }
  }

  @Test
  void aFolderFromBeforeTheSchemasIsRefused(@TempDir Path folder) throws IOException {
    byte[] card = {':', ')', '\n', 1, 0, 0, 0, 0, 0, 0};
    Files.write(
        folder.resolve("card"),
        Bytes.concat(Ints.toByteArray(Hashing.crc32c().hashBytes(card).asInt()), card));
    NodeAddress self = NodeAddress.loopback(1);
    var owner = new CatalogMemberFolder.MemberIdentity(UUID.randomUUID(), List.of(self), self);
    assertThatThrownBy(() -> CatalogMemberFolder.open(folder, owner))
        .hasMessageContaining("from before the catalog's formats had versions");
  }
}
