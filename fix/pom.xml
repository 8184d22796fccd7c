<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.mulberry</groupId>
    <artifactId>mulberry-parent</artifactId>
    <version>0.7.1</version>
  </parent>

  <artifactId>mulberry-fix</artifactId>
  <description>FIX 4.4 gateway</description>

  <dependencies>
    <dependency>
      <groupId>dev.mulberry</groupId>
      <artifactId>mulberry-client</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.mulberry</groupId>
      <artifactId>mulberry-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>org.quickfixj</groupId>
      <artifactId>quickfixj-core</artifactId>
      <version>2.3.1</version>
      <exclusions>
        <!-- The gateway uses only the parser and the dictionary. -->
        <exclusion>
          <groupId>org.apache.mina</groupId>
          <artifactId>mina-core</artifactId>
        </exclusion>
      </exclusions>
    </dependency>
    <dependency>
      <groupId>org.xerial</groupId>
      <artifactId>sqlite-jdbc</artifactId>
      <version>3.54.1.0</version>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-databind</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.mulberry</groupId>
      <artifactId>mulberry-testbed</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.paritytrading.philadelphia</groupId>
      <artifactId>philadelphia-core</artifactId>
      <version>2.0.0</version>
      <scope>test</scope>
    </dependency>
    <!-- The transport of a stock QuickFIX/J 2.3.1 client, in the version that it ships with. -->
    <dependency>
      <groupId>org.apache.mina</groupId>
      <artifactId>mina-core</artifactId>
      <version>2.1.4</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <systemPropertyVariables>
            <mulberry.log.level>warn</mulberry.log.level>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
