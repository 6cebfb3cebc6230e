<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leasefs</groupId>
    <artifactId>leasefs-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>leasefs-gateway</artifactId>

  <properties>
    <forkCount>0.1C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.leasefs</groupId>
      <artifactId>leasefs-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leasefs</groupId>
      <artifactId>leasefs-http</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <!-- PlayerPage names this version. -->
      <groupId>org.webjars.npm</groupId>
      <artifactId>hls.js</artifactId>
      <version>1.5.15</version>
      <scope>runtime</scope>
    </dependency>
    <dependency>
      <groupId>io.leasefs</groupId>
      <artifactId>leasefs-testkit-servers</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.leasefs</groupId>
      <artifactId>leasefs-client</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.leasefs</groupId>
      <artifactId>leasefs-media</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <executions>
          <execution>
            <goals>
              <goal>test-jar</goal>
            </goals>
            <configuration>
              <!-- Other modules must resolve this jar even if maven.test.skip leaves it empty. -->
              <skip>false</skip>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
