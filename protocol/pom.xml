<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.mulberry</groupId>
    <artifactId>mulberry-parent</artifactId>
    <version>0.7.1</version>
  </parent>

  <artifactId>mulberry-protocol</artifactId>
  <description>The versioned client schema</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
    <sbe.lengths.schema>protocol.xml</sbe.lengths.schema>
    <sbe.lengths.directory>dev/mulberry/protocol</sbe.lengths.directory>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
    </dependency>
  </dependencies>
</project>
