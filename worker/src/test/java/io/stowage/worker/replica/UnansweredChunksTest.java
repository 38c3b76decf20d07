package io.stowage.worker.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.stowage.model.table.WorkerId;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnansweredChunksTest {
  private static final WorkerId A = new WorkerId("a");
  private static final WorkerId B = new WorkerId("b");

  private long millis;
  private final UnansweredChunks chunks = new UnansweredChunks(() -> millis * 1_000_000);

  @ParameterizedTest
  @ValueSource(ints = {1, 100, 3000})
  void onlyAPeerThatIsFarBehindTheOthersIsStalled(int usualMillis) {
    Random random = new Random(usualMillis);
    for (int chunk = 0; chunk < 200; chunk++) {
      CompletableFuture<Void> answer = chunks.follow(A, new CompletableFuture<>());
      millis += random.nextInt(usualMillis, 2 * usualMillis);
      assertThat(chunk > 20 && chunks.isStalled(A)).isFalse();
      answer.complete(null);
    }

    CompletableFuture<Void> late = chunks.follow(B, new CompletableFuture<>());
    millis += 200 + 8L * usualMillis;
    assertThat(chunks.isStalled(B)).isTrue();
    assertThat(chunks.isStalled(A)).isFalse();
    late.complete(null);
    assertThat(chunks.isStalled(B)).isFalse();
  }
}
