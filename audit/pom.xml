<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.mulberry</groupId>
    <artifactId>mulberry-parent</artifactId>
    <version>0.7.1</version>
  </parent>

  <artifactId>mulberry-audit</artifactId>
  <description>An independent recorder and checker of the guarantees, built on the public client library</description>

  <dependencies>
    <dependency>
      <groupId>dev.mulberry</groupId>
      <artifactId>mulberry-testbed</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.mulberry</groupId>
      <artifactId>mulberry-cli</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>

  <build>
    <finalName>mulberry-audit</finalName>
  </build>
</project>
