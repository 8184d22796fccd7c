<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>dev.mulberry</groupId>
    <artifactId>mulberry-parent</artifactId>
    <version>0.7.1</version>
  </parent>

  <artifactId>mulberry-simulator</artifactId>
  <description>Node and client logic on a seeded virtual network, disk and clock</description>

  <dependencies>
    <dependency>
      <groupId>dev.mulberry</groupId>
      <artifactId>mulberry-node</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.mulberry</groupId>
      <artifactId>mulberry-client</artifactId>
    </dependency>
  </dependencies>
</project>
