package io.stowage.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import io.stowage.catalog.codec.CatalogRequestCodec;
import io.stowage.catalog.request.CatalogCommand;
import io.stowage.catalog.request.CatalogQuery;
import io.stowage.catalog.request.MembershipCatalogCommand;
import io.stowage.catalog.time.CatalogTime;
import io.stowage.model.error.StowageException;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays logs in which two sessions of an older release renamed, dropped and altered at random, in
 * and out of transactions. A line has a command's time and bytes, and then the last number of the
 * sequence and the memory in use after it. A blank line starts another log.
 */
class ReplayedRenamesTest {
  private static final int MIGRATED_EVERY = 25;

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void eachCommandHasItsFormerEffectAndAMigrationKeepsEveryObject(int version) throws IOException {
    List<String> logs = logsOf(version);
    assertThat(logs).hasSizeGreaterThan(5);
    for (String log : logs) {
      CatalogState state = new CatalogState();
      List<String> lines = log.lines().toList();
      for (int i = 0; i < lines.size(); i++) {
        List<String> words = Splitter.on(' ').splitToList(lines.get(i));
        CatalogTime now = CatalogTime.exactly(Long.parseLong(words.get(0)));
        apply(state, HexFormat.of().parseHex(words.get(1)), now);
        assertThat(List.of(state.lastNumber() + "", state.usedBytes() + ""))
            .as("command %d", i)
            .isEqualTo(words.subList(2, 4));
        if (i % MIGRATED_EVERY == MIGRATED_EVERY - 1) {
          state = reloaded(state);
          CatalogState migrated = reloaded(state);
          migrated.apply(new MembershipCatalogCommand.MigrateCluster(6, List.of()), now);
          assertThat(objectsOf(reloaded(migrated))).isEqualTo(objectsOf(state));
          assertThat(migrated.image().directory().image().ids())
              .hasSameSizeAs(migrated.image().directory().scopedNames());
        }
      }
    }
  }

  private static void apply(CatalogState state, byte[] command, CatalogTime now) {
    try {
      var _ = state.apply((CatalogCommand<?>) CatalogRequestCodec.decode(command), now);
    } catch (StowageException _) {
      // A rejected command is in the log too.
    }
  }

  private static List<Object> objectsOf(CatalogState state) {
    return List.of(
        state.read(new CatalogQuery.ListTables("", CatalogQuery.MAX_PAGE)).stream()
            .map(each -> List.of(each.table(), each.owner(), each.bytes()))
            .toList(),
        state.read(new CatalogQuery.ListSchemaObjects("")).stream()
            .map(each -> List.of(each.name(), each.owner(), each.view(), each.comments()))
            .toList(),
        state.read(new CatalogQuery.ListGrantsAfter(Optional.empty())));
  }

  private static CatalogState reloaded(CatalogState state) throws IOException {
    var bytes = new ByteArrayOutputStream();
    state.image().writeTo(bytes);
    return new CatalogState(CatalogImage.readFrom(new ByteArrayInputStream(bytes.toByteArray())));
  }

  private static List<String> logsOf(int version) throws IOException {
    String name = "random-renames-%d.txt.gz".formatted(version);
    try (InputStream in =
        new GZIPInputStream(Resources.getResource(ReplayedRenamesTest.class, name).openStream())) {
      return Splitter.on("\n\n")
          .splitToList(new String(in.readAllBytes(), StandardCharsets.US_ASCII));
    }
  }
}
