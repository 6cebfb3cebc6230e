<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.leasefs</groupId>
    <artifactId>leasefs-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>leasefs-distribution</artifactId>

  <dependencies>
    <!-- First, so that a library that both need counts as the command's. -->
    <dependency>
      <groupId>io.leasefs</groupId>
      <artifactId>leasefs-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.leasefs</groupId>
      <artifactId>leasefs-benchmarks</artifactId>
      <version>${project.version}</version>
      <exclusions>
        <!-- 50 MB that only a benchmark of HDFS needs. It takes them from HADOOP_CLASSPATH. -->
        <exclusion>
          <groupId>org.apache.hadoop</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>io.leasefs</groupId>
      <artifactId>leasefs-hadoop</artifactId>
      <version>${project.version}</version>
      <scope>provided</scope>
      <exclusions>
        <exclusion>
          <groupId>*</groupId>
          <artifactId>*</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
  </dependencies>

  <build>
    <testResources>
      <testResource>
        <directory>src/test/resources</directory>
      </testResource>
      <testResource>
        <directory>src/test/filtered-resources</directory>
        <filtering>true</filtering>
      </testResource>
    </testResources>
    <plugins>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <id>create-maven-repository</id>
            <phase>prepare-package</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <property name="repository" value="${project.build.directory}/maven/io/leasefs"/>
                <property name="release" value="${project.version}"/>
                <delete dir="${repository}"/>
                <copy file="../pom.xml" tofile="${repository}/leasefs-parent/${release}/leasefs-parent-${release}.pom"/>
                <copy todir="${repository}">
                  <fileset dir=".." includes="protocol/pom.xml media/pom.xml client/pom.xml hadoop/dependency-reduced-pom.xml"/>
                  <regexpmapper from="^(\w+)/" to="leasefs-\1/${release}/leasefs-\1-${release}.pom"/>
                </copy>
                <copy todir="${repository}">
                  <fileset dir=".." includes="*/target/leasefs-*-${release}.jar"/>
                  <regexpmapper from="^(protocol|media|client|hadoop)/target/(.*)" to="leasefs-\1/${release}/\2"/>
                </copy>
                <checksum algorithm="SHA-1" fileext=".sha1">
                  <fileset dir="${repository}"/>
                </checksum>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-assembly-plugin</artifactId>
        <version>3.8.0</version>
        <executions>
          <execution>
            <phase>package</phase>
            <goals>
              <goal>single</goal>
            </goals>
            <configuration>
              <finalName>leasefs-${project.version}</finalName>
              <appendAssemblyId>false</appendAssemblyId>
              <attach>false</attach>
              <tarLongFileMode>posix</tarLongFileMode>
              <overrideUid>0</overrideUid>
              <overrideUserName>root</overrideUserName>
              <overrideGid>0</overrideGid>
              <overrideGroupName>root</overrideGroupName>
              <descriptors>
                <descriptor>src/assembly/release.xml</descriptor>
              </descriptors>
            </configuration>
          </execution>
        </executions>
      </plugin>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <executions>
          <execution>
            <!-- The tests unpack the archive. -->
            <id>default-test</id>
            <phase>integration-test</phase>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
