package io.stowage.catalog.codec;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.FunctionHistory;
import io.stowage.protocol.version.VersionProto;
import io.stowage.protocol.wire.PlanProto;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A member ends at anything in its log or snapshot that it does not know. So all that may be stored
 * before an upgrade is finalized must be in the list that was taken from the release before.
 */
class PreviousReleaseSchemaTest {
  private static final int VERSION = 4;
  private static final Path KNOWN =
      Path.of("src/test/resources/version-%d/schema".formatted(VERSION));

  @Test
  void everyNewFieldAndConstantIsMarkedWithItsVersion() throws IOException {
    Set<Descriptor> seen = new HashSet<>();
    assertThat(
            Stream.of(
                    RequestsProto.LogEntry.getDescriptor(),
                    ImageProto.ImagePart.getDescriptor(),
                    ImageProto.ImageHeader.getDescriptor(),
                    ImageProto.IdempotencyKeyRecord.getDescriptor(),
                    RecordsProto.JobRecord.getDescriptor(),
                    MembersProto.MemberMetadata.getDescriptor())
                .flatMap(root -> partsOf(root, seen))
                // Names are not stored, and this message began as a copy of the other.
                .map(part -> part.replace("TableChange.Replace ", "TableChange.WholeTable ")))
        .isSubsetOf(Files.readAllLines(KNOWN));
  }

  /** A subpartitioning stores functions as plain numbers, which no mark can guard. */
  @Test
  void everyNewFunctionIsListedAsNew() throws IOException {
    assertThat(
            PlanProto.ScalarFunction.getDescriptor().getValues().stream()
                .filter(
                    value ->
                        !FunctionHistory.ADDED.contains(ScalarFunction.valueOf(value.getName())))
                .map(PreviousReleaseSchemaTest::constant))
        .isSubsetOf(Files.readAllLines(KNOWN));
  }

  /** The fields and constants that a message may have at that version. */
  private static Stream<String> partsOf(Descriptor message, Set<Descriptor> seen) {
    if (!seen.add(message)) {
      return Stream.empty();
    }
    List<String> parts = new ArrayList<>();
    for (FieldDescriptor field : message.getFields()) {
      if (field.getOptions().getExtension(VersionProto.addedIn) <= VERSION) {
        parts.add("%s %d %s".formatted(message.getFullName(), field.getNumber(), field.getType()));
        if (field.getType() == FieldDescriptor.Type.MESSAGE) {
          partsOf(field.getMessageType(), seen).forEach(parts::add);
        } else if (field.getType() == FieldDescriptor.Type.ENUM) {
          field.getEnumType().getValues().stream()
              .filter(
                  value -> value.getOptions().getExtension(VersionProto.valueAddedIn) <= VERSION)
              .forEach(value -> parts.add(constant(value)));
        }
      }
    }
    return parts.stream();
  }

  private static String constant(EnumValueDescriptor value) {
    return value.getType().getFullName() + " " + value.getNumber();
  }
}
