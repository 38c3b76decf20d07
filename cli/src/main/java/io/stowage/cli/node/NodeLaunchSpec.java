package io.stowage.cli.node;

import static java.util.function.Predicate.not;

import io.stowage.protocol.rpc.NodeAddress;
import io.stowage.protocol.version.SoftwareRelease;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The settings that a node's process is started with.
 *
 * @param seeds the members of the catalog
 * @param sql the address at which a coordinator accepts clients
 * @param sqlTls how a coordinator encrypts its clients' connections
 * @param http the address of the health and metrics endpoint
 * @param guardedPorts for a node of a local cluster, the list of its {@link PortGuard}
 * @param sqlSocket for a coordinator of a local cluster, the Unix socket that it also listens on
 * @param kernel identifies the running kernel, or is empty if an operator has named the machine
 * @param folders one for each disk. Only a worker may have several.
 * @param memory the memory that the whole process may use
 */
public record NodeLaunchSpec(
    NodeRole role,
    String name,
    NodeAddress listen,
    NodeAddress advertise,
    List<NodeAddress> seeds,
    Optional<NodeAddress> sql,
    SqlTls sqlTls,
    Optional<NodeAddress> http,
    Optional<Path> guardedPorts,
    Optional<Path> sqlSocket,
    String machine,
    String kernel,
    String rack,
    List<Path> folders,
    Path secrets,
    int cores,
    MemorySize memory,
    int maxQueued,
    int copyDeadlineSeconds,
    int layoutBudgetPercent) {

  /** The options of {@code node} for a coordinator's clients. */
  public record SqlTls(
      List<String> hosts, Optional<Path> certificate, boolean optional, Optional<Path> ldap) {
    public static final SqlTls DEFAULT =
        new SqlTls(List.of(), Optional.empty(), false, Optional.empty());
  }

  /** Tells a process of this release from one of another. */
  public static final String VERSION_ARGUMENT =
      "version=" + SoftwareRelease.CURRENT.newestVersion();

  public NodeLaunchSpec {
    seeds = List.copyOf(seeds);
    folders = List.copyOf(folders);
  }

  /** The first of its folders. */
  public Path data() {
    return folders.getFirst();
  }

  /** The argument that tells this node's process from every other on the machine. */
  public String identifyingArgument() {
    return "data=" + data();
  }

  /** The addresses at which it takes logins. */
  public List<NodeAddress> loginAddresses() {
    return role == NodeRole.COORDINATOR
        ? Stream.concat(sql.stream(), http.stream()).toList()
        : List.of();
  }

  List<String> toArguments() {
    return List.of(
        "role=" + role.name(),
        VERSION_ARGUMENT,
        "name=" + name,
        identifyingArgument(),
        "moreData=" + folders.stream().skip(1).map(Path::toString).collect(Collectors.joining(",")),
        "listen=" + listen,
        "advertise=" + advertise,
        "seeds=" + seeds.stream().map(NodeAddress::toString).collect(Collectors.joining(",")),
        "sql=" + sql.map(NodeAddress::toString).orElse(""),
        "sqlHosts=" + String.join(",", sqlTls.hosts()),
        "sqlCertificate=" + sqlTls.certificate().map(Path::toString).orElse(""),
        "sqlTlsOptional=" + sqlTls.optional(),
        "ldap=" + sqlTls.ldap().map(Path::toString).orElse(""),
        "http=" + http.map(NodeAddress::toString).orElse(""),
        "guardedPorts=" + guardedPorts.map(Path::toString).orElse(""),
        "sqlSocket=" + sqlSocket.map(Path::toString).orElse(""),
        "machine=" + machine,
        "kernel=" + kernel,
        "rack=" + rack,
        "secrets=" + secrets,
        "cores=" + cores,
        "memory=" + memory,
        "maxQueued=" + maxQueued,
        "copyDeadline=" + copyDeadlineSeconds,
        "layoutBudget=" + layoutBudgetPercent);
  }

  static NodeLaunchSpec fromArguments(List<String> arguments) {
    Map<String, String> values =
        arguments.stream()
            .map(argument -> argument.split("=", 2))
            .collect(Collectors.toMap(pair -> pair[0], pair -> pair[1]));
    UnaryOperator<String> value = key -> Objects.requireNonNull(values.get(key), key);
    return new NodeLaunchSpec(
        NodeRole.valueOf(value.apply("role")),
        value.apply("name"),
        NodeAddress.parse(value.apply("listen")),
        NodeAddress.parse(value.apply("advertise")),
        Stream.of(value.apply("seeds").split(",")).map(NodeAddress::parse).toList(),
        optionalAddress(value.apply("sql")),
        new SqlTls(
            Stream.of(value.apply("sqlHosts").split(",")).filter(not(String::isEmpty)).toList(),
            optionalPath(value.apply("sqlCertificate")),
            Boolean.parseBoolean(value.apply("sqlTlsOptional")),
            optionalPath(value.apply("ldap"))),
        optionalAddress(value.apply("http")),
        optionalPath(value.apply("guardedPorts")),
        optionalPath(value.apply("sqlSocket")),
        value.apply("machine"),
        value.apply("kernel"),
        value.apply("rack"),
        Stream.concat(Stream.of(value.apply("data")), Stream.of(value.apply("moreData").split(",")))
            .filter(not(String::isEmpty))
            .map(Path::of)
            .toList(),
        Path.of(value.apply("secrets")),
        Integer.parseInt(value.apply("cores")),
        MemorySize.parse(value.apply("memory")),
        Integer.parseInt(value.apply("maxQueued")),
        Integer.parseInt(value.apply("copyDeadline")),
        Integer.parseInt(value.apply("layoutBudget")));
  }

  private static Optional<Path> optionalPath(String text) {
    return Optional.of(text).filter(not(String::isEmpty)).map(Path::of);
  }

  private static Optional<NodeAddress> optionalAddress(String text) {
    return text.isEmpty() ? Optional.empty() : Optional.of(NodeAddress.parse(text));
  }
}
