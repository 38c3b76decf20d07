package io.stowage.bench.kernels;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.ChainedOptionsBuilder;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import org.openjdk.jmh.runner.options.TimeValue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs JMH with the settings that all benchmarks here share. */
@Command(
    name = "kernels",
    description = "Single kernels on one core, in nanoseconds per row.",
    showDefaultValues = true)
public final class KernelBenchmarksCommand implements Callable<Integer> {
  @Parameters(paramLabel = "PATTERN", description = "Run only benchmarks whose names match.")
  List<String> patterns = new ArrayList<>();

  @Option(names = "--millis", paramLabel = "N", description = "The length of each iteration.")
  int millis = 500;

  @Override
  public Integer call() throws RunnerException {
    ChainedOptionsBuilder options =
        new OptionsBuilder()
            .mode(Mode.AverageTime)
            .timeUnit(TimeUnit.NANOSECONDS)
            .forks(1)
            .warmupIterations(4)
            .warmupTime(TimeValue.milliseconds(millis))
            .measurementIterations(5)
            .measurementTime(TimeValue.milliseconds(millis))
            .jvmArgsAppend(
                "-Xms1g",
                "-Xmx1g",
                "-XX:+AlwaysPreTouch",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow")
            .shouldFailOnError(true);
    patterns.forEach(options::include);
    new Runner(options.build()).run();
    return 0;
  }
}
