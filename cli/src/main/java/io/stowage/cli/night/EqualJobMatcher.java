package io.stowage.cli.night;

import com.google.common.base.Splitter;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import io.stowage.cli.night.NightHistory.EarlierJob;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Numbers the jobs of a file that have the same words. Each gets the number of a done job that had
 * its settings, so that one which is added under another search path takes no other's place.
 */
final class EqualJobMatcher {
  private EqualJobMatcher() {}

  static List<ScriptJob> match(List<ScriptJob> jobs, NightLedger ledger, ClusterNames cluster) {
    if (ledger.history().doneJobs().stream().anyMatch(job -> ledger.receiptOf(job).isEmpty())) {
      // Nothing tells the settings of that job, so only the order can.
      return jobs;
    }
    SetMultimap<String, Integer> doneUnder = TreeMultimap.create();
    Map<String, String> contexts = new HashMap<>();
    ledger.history().doneJobs().stream()
        .sorted(Comparator.comparingLong(EarlierJob::id))
        .flatMap(job -> ledger.receiptOf(job).stream())
        .forEach(
            it ->
                contexts.put(
                    it.key().substring(ledger.night().length() + 1).replaceFirst("/.*", ""),
                    it.label().context()));
    contexts.forEach(
        (identity, context) -> {
          List<String> parts = Splitter.on('-').splitToList(identity);
          doneUnder.put(parts.getFirst() + context, Integer.valueOf(parts.getLast()));
        });

    List<ScriptJob> matched = new ArrayList<>(jobs);
    SetMultimap<String, Integer> taken = HashMultimap.create();
    List<Integer> others = new ArrayList<>();
    for (int at = 0; at < jobs.size(); at++) {
      ScriptJob job = jobs.get(at);
      Set<Integer> numbers = doneUnder.get(job.digest() + cluster.contextOf(job));
      if (numbers.isEmpty()) {
        others.add(at);
      } else {
        Integer number = numbers.iterator().next();
        numbers.remove(number);
        taken.put(job.digest(), number);
        matched.set(at, job.numbered(number));
      }
    }
    for (int at : others) {
      int number = 0;
      while (!taken.put(jobs.get(at).digest(), number)) {
        number++;
      }
      matched.set(at, jobs.get(at).numbered(number));
    }
    return matched;
  }
}
