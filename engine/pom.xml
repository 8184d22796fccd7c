<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.mulberry</groupId>
    <artifactId>mulberry-parent</artifactId>
    <version>0.7.1</version>
  </parent>

  <artifactId>mulberry-engine</artifactId>
  <description>Order book, escrow ledger and rebalancing policy</description>

  <properties>
    <sbe.lengths.schema>commands.xml</sbe.lengths.schema>
    <sbe.lengths.directory>dev/mulberry/engine/command</sbe.lengths.directory>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.mulberry</groupId>
      <artifactId>mulberry-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.mulberry</groupId>
      <artifactId>mulberry-clock</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.mulberry</groupId>
      <artifactId>mulberry-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.mulberry</groupId>
      <artifactId>mulberry-storage</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
