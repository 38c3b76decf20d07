package io.stowage.worker.exchange;

import io.stowage.worker.output.FingerprintList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/** The fingerprints of some blocks: those of single rows, and those of aggregated states. */
record SenderFingerprints(FingerprintList singles, FingerprintList states) {
  static SenderFingerprints decode(List<ByteBuffer> answer) {
    return new SenderFingerprints(
        FingerprintList.decode(answer.get(0).array()),
        FingerprintList.decode(answer.get(1).array()));
  }

  int rows() {
    return singles.size() + states.size();
  }

  /**
   * For each sender, a fingerprint for each of its rows whose group may have several. A state may
   * stand for several by itself, and so counts twice.
   */
  static List<FingerprintList> repeatedOfEach(List<SenderFingerprints> senders) {
    IntPredicate repeats =
        FingerprintList.union(
                senders.stream()
                    .flatMap(it -> Stream.of(it.singles, it.states, it.states))
                    .toList())
            .repeated()
            .membership();
    return senders.stream()
        .map(it -> FingerprintList.union(List.of(it.singles.filter(repeats), it.states)))
        .toList();
  }
}
