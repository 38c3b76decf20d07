package io.stowage.worker.exchange;

import io.stowage.worker.output.FingerprintList;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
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
   * stand for several by itself, and so is always wanted.
   */
  static List<FingerprintList> repeatedOfEach(List<SenderFingerprints> senders) {
    List<FingerprintList> repeated =
        FingerprintList.repeatedOfEach(
            Stream.concat(
                    senders.stream().map(it -> it.singles), senders.stream().map(it -> it.states))
                .toList());
    return IntStream.range(0, senders.size())
        .mapToObj(i -> repeated.get(i).plus(senders.get(i).states))
        .toList();
  }
}
