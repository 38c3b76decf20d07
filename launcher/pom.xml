<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.stowage</groupId>
    <artifactId>stowage</artifactId>
    <version>0.8.0</version>
  </parent>

  <artifactId>stowage-launcher</artifactId>
  <packaging>pom</packaging>
  <description>
    Has ./stowage build and train itself while the other modules are being tested. The acceptance tests would otherwise all wait
    two minutes for that.
  </description>

  <build>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
        <executions>
          <execution>
            <phase>pre-integration-test</phase>
            <goals>
              <goal>exec</goal>
            </goals>
            <configuration>
              <skip>${skipTests}</skip>
              <executable>${project.basedir}/../stowage</executable>
              <arguments>
                <argument>--help</argument>
              </arguments>
              <outputFile>${project.build.directory}/stowage.log</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
