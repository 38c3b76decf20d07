package io.stowage.protocol.engine;

import io.stowage.model.stage.Stage;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * All of a stage that decides its tasks' rows. Two tasks with equal signatures, partitions and
 * sources do the same work, in whichever attempt of a job. The value of {@code now()} is a constant
 * of the plan.
 *
 * @param stage without its attempt, its senders and its user's terms
 * @param senders a digest of the very runs of the tasks that feed its exchanges
 */
public record StageSignature(Stage stage, String senders) {
  public static StageSignature of(Stage stage) {
    ByteBuffer runs =
        ByteBuffer.allocate(
            Integer.BYTES
                * stage.senders().values().stream().mapToInt(outputs -> 2 + outputs.size()).sum());
    new TreeMap<>(stage.senders())
        .forEach(
            (node, outputs) -> {
              runs.putInt(node).putInt(outputs.size());
              outputs.forEach(output -> runs.putInt(output.task()));
            });
    return new StageSignature(
        new Stage(
            0, stage.id(), stage.plan(), stage.cuts(), stage.tables(), Map.of(), stage.sampling()),
        UUID.nameUUIDFromBytes(runs.array()).toString());
  }
}
