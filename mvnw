#!/usr/bin/env bash
# Runs the pinned Maven on JDK 25. The first run has the installed Maven fetch the pinned one, so that
# it comes through whatever mirrors and proxies this machine is set up with.
set -euo pipefail

version=3.9.16
wrappers=${MAVEN_USER_HOME:-$HOME/.m2}/wrapper
maven=$wrappers/apache-maven-$version
jdk=$("$(dirname "${BASH_SOURCE[0]}")/scripts/find-jdk")

fetch_maven() (
  if ! command -v mvn >/dev/null; then
    echo "Stowage needs Maven to build: install any version from 3.6.3 on." >&2
    exit 1
  fi
  mkdir -p "$wrappers"
  scratch=$(mktemp -d "$wrappers/fetch.XXXXXX")
  trap 'rm -rf "$scratch"' EXIT
  cd "$scratch"
  mvn -B -q org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy \
    -Dartifact="org.apache.maven:apache-maven:$version:tar.gz:bin" -DoutputDirectory=. >&2
  tar -xzf "apache-maven-$version-bin.tar.gz"
  # A rename, so that a build running beside this one sees all of it or nothing.
  mv "apache-maven-$version" "$wrappers" 2>/dev/null || [ -d "$maven" ]
)

[ -d "$maven" ] || JAVA_HOME=${JAVA_HOME:-$jdk} fetch_maven

# Modules and test classes run side by side, in one lane for every 4 cores and 12 GB. The JVM is asked
# for those, because it knows a container's limits. `-T1 -Dtest.lanes=1` runs one thing at a time.
lanes=$("$jdk/bin/java" -XX:+UseG1GC -Xlog:gc+init -version 2>&1 | awk '
  $2 == "CPUs:" { cores = $(NF - 1) }
  $2 == "Memory:" { gigabytes = $3 / ($3 ~ /G/ ? 1 : 1024) }
  END { lanes = int(cores / 4 < gigabytes / 12 ? cores / 4 : gigabytes / 12); print (lanes < 1 ? 1 : lanes) }')

# Maven takes the first number of threads that it is given, and the last value of a property.
JAVA_HOME=$jdk exec "$maven/bin/mvn" -Dtest.lanes="$lanes" "$@" --threads "$lanes"
