<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.stowage</groupId>
    <artifactId>stowage</artifactId>
    <version>0.9.0</version>
  </parent>

  <artifactId>stowage-launcher</artifactId>
  <packaging>pom</packaging>
  <description>
    Has ./stowage build and train itself, and then runs the scripts in scripts/bugs, while the other modules are being tested. Those
    wait for each other, and leave most cores idle.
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

  <profiles>
    <profile>
      <id>reproductions</id>
      <activation>
        <property>
          <name>!reproductions.skip</name>
        </property>
        <file>
          <exists>/usr/bin/python3</exists>
        </file>
      </activation>
      <build>
        <plugins>
          <plugin>
            <groupId>org.codehaus.mojo</groupId>
            <artifactId>exec-maven-plugin</artifactId>
            <executions>
              <execution>
                <id>reproductions</id>
                <phase>integration-test</phase>
                <goals>
                  <goal>exec</goal>
                </goals>
                <configuration>
                  <skip>${skipTests}</skip>
                  <workingDirectory>${project.basedir}/..</workingDirectory>
                  <executable>${project.basedir}/../scripts/bugs/run</executable>
                  <arguments>
                    <argument>--logs</argument>
                    <argument>${project.build.directory}/reproductions</argument>
                  </arguments>
                </configuration>
              </execution>
            </executions>
          </plugin>
        </plugins>
      </build>
    </profile>
  </profiles>
</project>
