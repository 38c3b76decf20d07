package io.stowage.execution.join;

import io.stowage.columns.compare.EqualKeyRuns;
import io.stowage.columns.vector.Batch;
import io.stowage.execution.memory.MemoryReservation;
import io.stowage.execution.operator.TaskContext;
import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.plan.JoinBounds;
import io.stowage.model.plan.JoinSide;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the pairs of a join on intervals or on OR by searching each probe row's candidates, which
 * are the build rows with its key, instead of listing them all. It only leaves out pairs that
 * cannot match, and the join still tests its whole condition. So it serves hash and merge joins of
 * every kind, whether or not they spill.
 */
final class JoinBoundsSearch {
  /** Fewer candidates than this are cheaper to test than to search. */
  private static final int FEWEST_CANDIDATES = 16;

  /** Making the trees costs about as much as testing each build row this many times. */
  private static final int TESTS_WORTH_AN_INDEX = 32;

  /** A semi or anti join needs one match, so it tests this many before it looks for more. */
  private static final int FIRST_CANDIDATES_OF_FILTER = 32;

  /** Characters of texts that are too long to keep. The last fit even if each takes four bytes. */
  private static final List<Integer> PREFIX_LENGTHS = List.of(248, 124, 62);

  private final TaskContext context;
  private final ProbeBuildJoinSpec roles;
  private final JoinBounds bounds;
  private final Map<List<Expr>, JoinBoundValues> compiled = new HashMap<>();
  private final MemoryReservation memory;
  private final long bytesPerRow;

  private Batch build = Batch.of(0);
  private int buildStart;
  private JoinSearchIndex index = new JoinSearchIndex();
  private boolean indexIsReserved;
  private long candidatesSeen;

  /** Empty unless the current probe rows are searched. */
  private List<JoinIntervalTree> trees = List.of();

  /** For each bound of each branch, the limits of the probe rows from {@code probeStart} on. */
  private final List<long[]> limits = new ArrayList<>();

  private int probeStart;

  // Where the search stands: its probe row, its branch, and the subtrees that it has yet to visit.
  private final long[][] limitsOfRow;
  private final int[] pending = new int[2 * Integer.SIZE + 2];
  private int row;
  private int branch;
  private int depth;

  private JoinBoundsSearch(TaskContext context, ProbeBuildJoinSpec roles, JoinBounds bounds) {
    this.context = context;
    this.roles = roles;
    this.bounds = bounds;
    memory = context.reserve();
    bytesPerRow = JoinSearchIndex.bytesPerRow(roles.join(), roles.buildColumns());
    limitsOfRow =
        bounds.branches().stream().map(one -> new long[one.size()]).toArray(long[][]::new);
  }

  /** Null if the join's condition has no bounds that are worth a search. */
  static @Nullable JoinBoundsSearch of(TaskContext context, ProbeBuildJoinSpec roles) {
    return JoinBounds.searchedBy(roles.join(), roles.buildColumns())
        .map(bounds -> new JoinBoundsSearch(context, roles, bounds))
        .orElse(null);
  }

  /** Equal keys must be adjacent among these rows. */
  void setBuild(Batch rows, int from, int to) {
    releaseBuild();
    build = rows.slice(from, to);
    buildStart = from;
  }

  void releaseBuild() {
    index = new JoinSearchIndex();
    indexIsReserved = false;
    candidatesSeen = 0;
    trees = List.of();
    memory.close();
  }

  /** Uses the index of a hash table, whose memory was reserved with the table's. */
  void use(JoinSearchIndex ofTable) {
    index = ofTable;
    indexIsReserved = true;
  }

  /** Prepares to search for these probe rows, and says whether that is worth it. */
  boolean start(Batch probe, JoinMatchCandidates candidates, int from, int to) {
    long count = 0;
    for (int at = from; at < to && !candidates.atMostOne; at++) {
      count += candidates.count[at];
    }
    if (count <= (long) FEWEST_CANDIDATES * (to - from)) {
      return false;
    }
    candidatesSeen += count;
    if (index.trees() == null
        && candidatesSeen >= (long) TESTS_WORTH_AN_INDEX * build.rows()
        && (indexIsReserved || memory.tryResize(bytesPerRow * build.rows()))) {
      index.make(context, this::makeTrees);
    }
    trees = Objects.requireNonNullElse(index.trees(), List.of());
    List<JoinBoundCodes> coded = trees.stream().flatMap(tree -> tree.bounds.stream()).toList();
    limits.clear();
    coded.forEach(_ -> limits.add(new long[to - from]));
    probeStart = from;
    row = -1;
    return !trees.isEmpty() && findLimits(coded, probe, from, to);
  }

  /**
   * Takes fewer rows at a time while their values are too long. False if one cannot be computed.
   */
  private boolean findLimits(List<JoinBoundCodes> coded, Batch probe, int from, int to) {
    List<Expr> outer = coded.stream().map(codes -> codes.bound.comparison().outer()).toList();
    Batch values = valuesOf(outer, roles.probeColumns(), probe.slice(from, to));
    if (values == null) {
      int middle = (from + to) >>> 1;
      return to - from > 1
          && findLimits(coded, probe, from, middle)
          && findLimits(coded, probe, middle, to);
    }
    for (int i = 0; i < coded.size(); i++) {
      System.arraycopy(
          coded.get(i).limitsOf(values.column(i)), 0, limits.get(i), from - probeStart, to - from);
    }
    return true;
  }

  private @Nullable Batch valuesOf(List<Expr> values, List<Column> columns, Batch rows) {
    return compiled
        .computeIfAbsent(values, _ -> new JoinBoundValues(values, columns))
        .of(rows, context);
  }

  /**
   * Lists the next pairs of the probe rows before {@code end}, as {@link JoinRowPairs#fill} does.
   */
  void fill(JoinRowPairs pairs, JoinMatchCandidates candidates, int end) {
    boolean needsOneMatch = !roles.returnsPairs() && roles.build() == JoinSide.RIGHT;
    int to = Math.min(end, pairs.row + Batch.TARGET_ROWS);
    pairs.size = 0;
    while (pairs.row < to) {
      int most = Batch.TARGET_ROWS;
      if (row != pairs.row) {
        startRow(pairs.row);
        most = needsOneMatch ? Math.min(most, pairs.size + FIRST_CANDIDATES_OF_FILTER) : most;
      }
      int first = candidates.first[row] - buildStart;
      if (candidates.count[row] > 0 && !search(pairs, first, first + candidates.count[row], most)) {
        return;
      }
      pairs.skipRow();
    }
  }

  private void startRow(int next) {
    row = next;
    branch = -1;
    depth = 0;
    int bound = 0;
    for (long[] ofBranch : limitsOfRow) {
      for (int i = 0; i < ofBranch.length; i++) {
        ofBranch[i] = limits.get(bound++)[row - probeStart];
      }
    }
  }

  /** Goes on with the current row's run. Returns false if it stopped at {@code most} pairs. */
  private boolean search(JoinRowPairs pairs, int runStart, int runEnd, int most) {
    while (depth > 0 || ++branch < limitsOfRow.length) {
      JoinIntervalTree tree = trees.get(branch);
      long[] limit = limitsOfRow[branch];
      int to = depth == 0 ? runEnd : pending[--depth];
      int from = depth == 0 ? runStart : pending[--depth];
      while (from < to && tree.subtreeMayMeet((from + to) >>> 1, limit)) {
        if (pairs.size >= most) {
          postpone(from, to);
          return false;
        }
        int root = (from + to) >>> 1;
        if (tree.rootMeets(root, limit) && !isInEarlierBranch(tree.rowAt(root))) {
          pairs.probe[pairs.size] = row;
          pairs.build[pairs.size++] = buildStart + tree.rowAt(root);
        }
        if (root + 1 < to && tree.laterMayMeet(root, limit)) {
          postpone(root + 1, to);
        }
        to = root;
      }
    }
    return true;
  }

  private void postpone(int from, int to) {
    pending[depth++] = from;
    pending[depth++] = to;
  }

  private boolean isInEarlierBranch(int buildRow) {
    for (int earlier = 0; earlier < branch; earlier++) {
      if (trees.get(earlier).meets(buildRow, limitsOfRow[earlier])) {
        return true;
      }
    }
    return false;
  }

  private List<JoinIntervalTree> makeTrees() {
    return Stream.concat(Stream.of(bounds), PREFIX_LENGTHS.stream().map(bounds::onPrefixes))
        .distinct()
        .map(this::treesOf)
        .filter(made -> !made.isEmpty())
        .findFirst()
        .orElse(List.of());
  }

  /** None if a bound cannot be computed and kept for every row. */
  private List<JoinIntervalTree> treesOf(JoinBounds searched) {
    List<Expr> inner =
        searched.branches().stream()
            .flatMap(List::stream)
            .map(bound -> bound.comparison().inner())
            .toList();
    Batch values = valuesOf(inner, roles.buildColumns(), build);
    if (values == null) {
      return List.of();
    }
    EqualKeyRuns runs = new EqualKeyRuns();
    runs.find(JoinInputProjection.keys(build, roles.keyCount()));
    int[] runStarts = Arrays.copyOf(runs.starts(), runs.count() + 1);
    List<JoinIntervalTree> made = new ArrayList<>();
    int column = 0;
    for (List<JoinBounds.Bound> ofBranch : searched.branches()) {
      List<JoinBoundCodes> coded = new ArrayList<>();
      for (JoinBounds.Bound bound : ofBranch) {
        coded.add(new JoinBoundCodes(bound, values.column(column++)));
      }
      made.add(new JoinIntervalTree(coded, runStarts));
    }
    return made;
  }
}
