package io.stowage.bench.hostile;

import static io.stowage.bench.hostile.HostileFuzzEpisode.list;

import io.stowage.bench.hostile.HostileStatementClient.AllowedErrors;
import io.stowage.columns.codec.BlockCodec;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.Collections;

/** Input to COPY that is wide, or small and expanding. */
final class HostileCopyInputGenerator {
  private static final int ALWAYS_ALLOWED = 4_000_000;

  private HostileCopyInputGenerator() {}

  /** Records of random letters, which do not compress. */
  static void records(HostileFuzzEpisode attack) {
    int width = attack.size(10_000, attack.random().nextBoolean() ? ALWAYS_ALLOWED : 15_000_000);
    int rows = Math.max(2, attack.bytes() / 2 / width);
    byte[] input = new byte[rows * (width + 1)];
    for (int at = 0; at < input.length; at++) {
      input[at] = (byte) (at % (width + 1) == width ? '\n' : 'a' + attack.random().nextInt(26));
    }
    var _ =
        attack
            .client()
            .run(
                "CREATE OR REPLACE TABLE %s (u TEXT) PARTITIONED BY HASH (u) SORTED BY (u)"
                    .formatted(attack.table()),
                AllowedErrors.NONE);
    attack
        .client()
        .copyIn(
            "COPY %s FROM STDIN (FORMAT csv)".formatted(attack.table()),
            input,
            width > ALWAYS_ALLOWED ? AllowedErrors.LIMIT : AllowedErrors.NONE);
  }

  /** A block of constants, which takes next to no room until it is unpacked. */
  static void blocks(HostileFuzzEpisode attack) {
    int columns = attack.size(1, 200);
    int width = attack.size(1, 200_000_000 / columns);
    int rows = Math.clamp(attack.bytes() / width / columns, 1, BlockCodec.MAX_ROWS);
    Vector constant = Vector.constant(DataType.TEXT, new Value.Text("x".repeat(width)), rows);
    byte[] block =
        new BlockCodec(Collections.nCopies(columns, DataType.TEXT))
            .encode(Batch.of(rows, Collections.nCopies(columns, constant)));
    var _ =
        attack
            .client()
            .run(
                "CREATE OR REPLACE TABLE %s (%s)"
                    .formatted(attack.table(), list(columns, ", ", c -> "c" + c + " TEXT")),
                AllowedErrors.NONE);
    attack
        .client()
        .copyIn(
            "COPY %s FROM STDIN (FORMAT blocks)".formatted(attack.table()),
            block,
            AllowedErrors.LIMIT);
  }
}
