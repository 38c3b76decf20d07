package io.stowage.bench.scheduling;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * A job over the table of a {@link JoinChainJob} that can be made long without more rows. It
 * follows each row's pointer through three joins, and writes where it arrived. Before each join,
 * and before the write, it hashes a text and adds the digest's first character to the pointer, so
 * the work is spread over all stages and none of it can be put off.
 *
 * @param repeats how often the text repeats the pointer's last digits, which sets the job's length
 */
record HashingChainJob(JoinChainJob chain, int repeats) {
  private static final int DIFFERENT_TEXTS = 1000;
  private static final int POINTERS_FOLLOWED = 4;

  /** Another {@code constant} makes another job of the same cost. */
  CheckedWrite write(long constant) {
    String output = "arrivals_" + constant;
    return new CheckedWrite(
        output,
        """
        SELECT a.id, %s + %d AS reached
        FROM chain a
        LEFT JOIN chain b ON b.id = %s
        LEFT JOIN chain c ON c.id = %s
        LEFT JOIN chain d ON d.id = %s"""
            .formatted(pointer("d"), constant, pointer("a"), pointer("b"), pointer("c")),
        new CheckedQuery(
            "SELECT count(*), sum(reached), sum((id + reached) %% %d) FROM %s"
                .formatted(DIFFERENT_TEXTS, output),
            () -> answer(constant)));
  }

  private String pointer(String alias) {
    return "(%1$s.next_id + ascii(md5(repeat(CAST(%1$s.next_id %% %2$d AS VARCHAR), %3$d)))) %% %4$d"
        .formatted(alias, DIFFERENT_TEXTS, repeats, chain.rows());
  }

  private List<String> answer(long constant) {
    int[] offsets = IntStream.range(0, DIFFERENT_TEXTS).map(this::offset).toArray();
    return LongStream.of(
            chain.rows(),
            chain.ids().map(id -> reached(id, offsets) + constant).sum(),
            chain.ids().map(id -> (id + reached(id, offsets) + constant) % DIFFERENT_TEXTS).sum())
        .mapToObj(Long::toString)
        .toList();
  }

  @SuppressWarnings("deprecation") // MD5 is what the query computes, and protects nothing.
  private int offset(int digits) {
    String text = Integer.toString(digits).repeat(repeats);
    return Hashing.md5().hashString(text, US_ASCII).toString().charAt(0);
  }

  private long reached(long id, int[] offsets) {
    long reached = id;
    for (int step = 0; step < POINTERS_FOLLOWED; step++) {
      long next = chain.next(reached);
      reached = (next + offsets[(int) (next % DIFFERENT_TEXTS)]) % chain.rows();
    }
    return reached;
  }
}
